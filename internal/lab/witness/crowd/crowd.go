// Package crowd is the witness's clients. They speak JSON over HTTP to every node, judge nothing,
// and write all that they send and get into a record.
package crowd

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"time"

	"harbor/chain"
	"harbor/internal/lab/witness/record"
)

// Config says which network a crowd uses, and how hard.
type Config struct {
	// Home holds the profile, and the key Funder, which has funds on every ledger.
	Home, Funder string
	// Consumers are those to use besides the provider. None means all.
	Consumers []string
	Seed      uint64
	// Clients is how many pay on each ledger, and how many read. Pause is a reader's mean rest.
	Clients int
	Pause   time.Duration
	// Copies is how many nodes of each ledger hand over all their results in the sweep.
	Copies int
	// OwnNetwork and MayLoseData go into the record's setup.
	OwnNetwork, MayLoseData bool
}

const (
	accountCount = 12
	// allowance is each account's funds. All together are too little to give a validator a third.
	allowance = 60_000
)

// A Crowd is all the clients of one run.
type Crowd struct {
	config  Config
	out     *record.Writer
	funder  chain.PrivateKey
	keys    []chain.PrivateKey
	ledgers []*ledger
	// validators are all names, and standbys those without a seat at the start.
	validators, standbys []string
}

// A ledger is what the clients of one ledger share.
type ledger struct {
	genesis chain.Genesis
	nodes   []*node

	mutex   sync.Mutex
	highest uint64
	sent    []*sent
	items   []uint64
}

// Gather finds the network's nodes and funds new accounts on each ledger.
func Gather(ctx context.Context, config Config, out *record.Writer) (*Crowd, error) {
	c := &Crowd{config: config, out: out}
	setup := record.Setup{OwnNetwork: config.OwnNetwork, MayLoseData: config.MayLoseData}
	providers, err := c.readHome()
	if err != nil {
		return nil, err
	}
	if err := c.findLedgers(ctx, providers, &setup); err != nil {
		return nil, err
	}
	for range accountCount {
		key := chain.NewPrivateKey()
		c.keys, setup.Accounts = append(c.keys, key), append(setup.Accounts, key.Address())
	}
	out.Add(record.Entry{Start: out.Now(), Setup: &setup})
	if err := c.findNodes(ctx, providers); err != nil {
		return nil, err
	}
	for _, l := range c.ledgers {
		if err := c.newClient(l, 0).fund(ctx); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func readJSON(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

func (c *Crowd) readHome() (providers []string, err error) {
	var profile struct{ Providers []string }
	if err := readJSON(filepath.Join(c.config.Home, "profile.json"), &profile); err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(c.config.Home, "keys", c.config.Funder+".key"))
	if err != nil {
		return nil, err
	}
	seed, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("the key file of %s does not hold 64 hexadecimal digits", c.config.Funder)
	}
	c.funder = chain.KeyFromSeed([32]byte(seed))
	return profile.Providers, nil
}

// findNodes asks the provider for its validators. Each ledger listens on a validator's port plus its slot.
func (c *Crowd) findNodes(ctx context.Context, providers []string) error {
	var entries []*node
	for _, url := range providers {
		entries = append(entries, &node{Node: record.Node{Validator: url, Ledger: chain.ProviderName}, url: url, out: c.out})
	}
	roster, answered := readRoster(ctx, entries)
	if !answered {
		return fmt.Errorf("none of the profile's %d provider nodes lists the validators", len(providers))
	}
	for _, validator := range roster.Validators {
		if err := c.addNodes(validator.Name, validator.API); err != nil {
			return err
		}
		if validator.Status == "standby" {
			c.standbys = append(c.standbys, validator.Name)
		}
	}
	return nil
}

// readRoster returns all pages of the provider's list as one.
func readRoster(ctx context.Context, providers []*node) (all record.Roster, answered bool) {
	for question := (record.Question{}); ; {
		var page record.Roster
		answered = len(providers) > 0 && persist(ctx, func(attempt int) bool {
			answer := providers[attempt%len(providers)].query(ctx, "validators", question, 0)
			return answer != nil && json.Unmarshal([]byte(answer.AnswerJSON), &page) == nil
		})
		all.Validators = append(all.Validators, page.Validators...)
		if question.From = page.Next; !answered || question.From == "" {
			return all, answered
		}
	}
}

func (c *Crowd) addNodes(validator, api string) error {
	host, port, _ := net.SplitHostPort(api)
	base, err := strconv.Atoi(port)
	if err != nil {
		return fmt.Errorf("validator %s publishes no API address", validator)
	}
	c.validators = append(c.validators, validator)
	for _, l := range c.ledgers {
		url := "http://" + net.JoinHostPort(host, strconv.Itoa(base+int(l.genesis.Slot)))
		l.nodes = append(l.nodes, &node{Node: record.Node{Validator: validator, Ledger: l.genesis.Name}, url: url, out: c.out})
	}
	return nil
}

// Run keeps every client busy until ctx ends.
func (c *Crowd) Run(ctx context.Context) {
	var clients sync.WaitGroup
	number := uint64(0)
	start := func(l *ledger, count int, pause time.Duration, act func(*client, context.Context)) {
		for range count {
			number++
			user := c.newClient(l, number)
			clients.Go(func() {
				for rest(ctx, time.Duration(user.rng.Int64N(int64(2*pause)+1))) {
					act(user, ctx)
				}
			})
		}
	}
	few := (c.config.Clients + 3) / 4
	for _, l := range c.ledgers {
		start(l, c.config.Clients, 2*c.config.Pause, (*client).pay)
		start(l, c.config.Clients, c.config.Pause, (*client).read)
		start(l, few, 10*time.Millisecond, (*client).doorstep)
		switch l.genesis.Terms.Application {
		case "items":
			start(l, few, c.config.Pause, (*client).raceForItem)
		case "staking":
			start(l, 2*few, c.config.Pause, (*client).moveStake)
			start(l, min(1, len(c.standbys)), 10*time.Second, (*client).seatStandby)
		}
	}
	clients.Wait()
}

// A client acts on one ledger, one deed at a time.
type client struct {
	*Crowd
	ledger *ledger
	rng    *rand.Rand
	// cursor is how far the client has followed the events of the first account.
	cursor record.Cursor
}

func (c *Crowd) newClient(l *ledger, number uint64) *client {
	return &client{Crowd: c, ledger: l, rng: rand.New(rand.NewPCG(c.config.Seed, number))}
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func (c *client) anyNode() *node           { return pick(c.rng, c.ledger.nodes) }
func (c *client) anyKey() chain.PrivateKey { return pick(c.rng, c.keys) }

func rest(ctx context.Context, length time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(length):
		return true
	}
}

// patience is how long a healthy network gets to do anything that it must.
const patience = time.Minute

// persist repeats try until it succeeds, or patience runs out.
func persist(ctx context.Context, try func(attempt int) bool) bool {
	deadline := time.Now().Add(patience)
	for attempt := 0; !try(attempt); attempt++ {
		if time.Now().After(deadline) || !rest(ctx, 250*time.Millisecond) {
			return false
		}
	}
	return true
}
