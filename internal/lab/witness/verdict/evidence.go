// Package verdict holds a record against each promise. It does its own hashing, signature checks and
// bookkeeping, and takes only the formats from the product.
package verdict

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"harbor/chain"
	"harbor/codec"
	"harbor/internal/lab/witness/record"
)

// Evidence is a record, sorted by what each answer says.
type Evidence struct {
	setup record.Setup
	notes []note
	// ledgers is in order of id. One that was not watched has no blocks.
	ledgers []*ledger
	sets    map[chain.Hash][]chain.Validator
	// firstSent is when each of the clients' transactions first left them.
	firstSent map[chain.TxID]int64

	headers  []sighting
	copies   []blockCopy
	receipts []receipt
	claims   []claim
	heights  []heightClaim
	rosters  []setClaim
	reads    []read
	streams  []stream

	calls, unanswered int
	refusals          map[string]int
	sighted           map[chain.Hash]bool
}

// A source is the call in which a node said something.
type source struct {
	record.Node
	ledger     *ledger
	start, end int64
}

func (s source) String() string { return fmt.Sprintf("%v at %v", s.Node, wallTime(s.end)) }

func wallTime(microseconds int64) chain.Time { return chain.Time(microseconds / 1000) }

type (
	note struct {
		record.Note
		start, end int64
	}
	sighting struct {
		source
		chain.CertifiedHeader
	}
	// blockCopy is the root of the results that a node handed over for a height.
	blockCopy struct {
		source
		height uint64
		root   chain.Hash
	}
	receipt struct {
		source
		header chain.Header
		record.Proven
	}
	claim struct {
		source
		id     chain.TxID
		status string
	}
	heightClaim struct {
		source
		height uint64
		// caughtUp is set if the node said that it was, answered a query, or judged a transaction by its state.
		caughtUp bool
		accepted []chain.TxID
	}
	setClaim struct {
		source
		height uint64
		set    chain.Hash
	}
	read struct {
		source
		name              string
		question          record.Question
		minHeight, height uint64
		time              chain.Time
		answer, failure   string
	}
	stream struct {
		source
		account string
		after   record.Cursor
		pages   []record.EventPage
	}
)

// Load reads a record.
func Load(path string) (*Evidence, error) {
	e := &Evidence{
		sets: map[chain.Hash][]chain.Validator{}, firstSent: map[chain.TxID]int64{},
		refusals: map[string]int{}, sighted: map[chain.Hash]bool{},
	}
	if err := record.Read(path, e.add); err != nil {
		return nil, err
	}
	if len(e.ledgers) == 0 {
		return nil, fmt.Errorf("%s has no setup", path)
	}
	return e, nil
}

func (e *Evidence) add(entry *record.Entry) error {
	switch {
	case entry.Setup != nil:
		e.setup = *entry.Setup
		for _, genesis := range e.setup.Geneses {
			e.ledgers = append(e.ledgers, &ledger{genesis: genesis, places: map[chain.TxID]place{}})
			e.addSet(genesis.Validators)
		}
	case entry.Note != nil:
		e.notes = append(e.notes, note{*entry.Note, entry.Start, entry.End})
	case entry.Exchange != nil:
		index := slices.IndexFunc(e.ledgers, func(l *ledger) bool { return l.genesis.Name == entry.Exchange.Ledger })
		if index < 0 {
			return errors.New("the setup does not name this ledger")
		}
		return e.addExchange(source{entry.Exchange.Node, e.ledgers[index], entry.Start, entry.End}, entry.Exchange)
	}
	return nil
}

func (e *Evidence) addExchange(from source, exchange *record.Exchange) error {
	var request record.Request
	if err := json.Unmarshal(exchange.Request, &request); err != nil {
		return err
	}
	for _, raw := range request.Transactions {
		tx, err := chain.ParseTx(from.ledger.genesis.Network, raw)
		if err != nil {
			return err
		}
		if first, ok := e.firstSent[tx.ID]; !ok || from.start < first {
			e.firstSent[tx.ID] = from.start
		}
	}
	e.calls++
	if exchange.Error != "" {
		e.unanswered++
	}
	if exchange.Answer == nil {
		return nil
	}
	if exchange.Call == "StreamEvents" && request.After != nil {
		s := stream{source: from, account: request.Account, after: *request.After}
		err := json.Unmarshal(exchange.Answer, &s.pages)
		e.streams = append(e.streams, s)
		return err
	}
	var answer record.Answer
	if err := json.Unmarshal(exchange.Answer, &answer); err != nil {
		return err
	}
	return e.addAnswer(from, exchange.Call, &request, &answer)
}

func (e *Evidence) addAnswer(from source, call string, request *record.Request, answer *record.Answer) error {
	switch call {
	case "Submit":
		e.addProgress(from, answer)
	case "GetTransaction":
		e.claims = append(e.claims, claim{from, request.ID, answer.Status})
		if answer.Block != nil && answer.Result != nil {
			e.receipts = append(e.receipts, receipt{from, e.sight(from, answer.Block.Canonical()), *answer.Result})
		}
	case "GetStatus":
		e.heights = append(e.heights, heightClaim{source: from, height: answer.Height, caughtUp: answer.Node.CaughtUp})
	case "GetHeader":
		if answer.Block != nil {
			e.sight(from, answer.Block.Canonical())
		}
	case "GetValidators":
		e.rosters = append(e.rosters, setClaim{from, answer.Height, e.addWireSet(answer.Validators)})
	case "Query":
		r := read{
			source: from, name: request.Name, minHeight: request.MinHeight, height: answer.Height,
			time: chain.Time(answer.Time), answer: answer.AnswerJSON, failure: answer.Failure,
		}
		err := json.Unmarshal([]byte(request.RequestJSON), &r.question)
		e.reads, e.heights = append(e.reads, r), append(e.heights, heightClaim{source: from, height: answer.Height, caughtUp: true})
		return err
	case "GetBlocks":
		for _, wire := range answer.Blocks {
			if err := e.addBlock(from, &wire, request.WithBody); err != nil {
				return err
			}
		}
	}
	return nil
}

// refusalsWhileBehind are those that a node may give before it has caught up.
var refusalsWhileBehind = []string{"catching_up", "malformed", "bad_signature", "pool_full"}

func (e *Evidence) addProgress(from source, answer *record.Answer) {
	h := heightClaim{source: from, height: answer.Height, accepted: answer.Accepted}
	for _, refusal := range answer.Refusals {
		e.refusals[refusal.Code]++
		h.caughtUp = h.caughtUp || !slices.Contains(refusalsWhileBehind, refusal.Code)
	}
	e.heights = append(e.heights, h)
	for _, id := range answer.Expired {
		e.claims = append(e.claims, claim{from, id, record.Expired})
	}
	for _, group := range answer.Receipts {
		header := e.sight(from, group.Block.Canonical())
		for _, proven := range group.Results {
			e.receipts = append(e.receipts, receipt{from, header, proven})
			e.claims = append(e.claims, claim{from, proven.Result.ID, statusOf(proven.Result.Failure)})
		}
	}
}

func statusOf(failure string) string {
	if failure == "" {
		return record.Succeeded
	}
	return record.Failed
}

// sight keeps the first appearance of each header with each of its certificates.
func (e *Evidence) sight(from source, certified chain.CertifiedHeader) chain.Header {
	if key := digest("sighting", &certified); !e.sighted[key] {
		e.sighted[key] = true
		e.headers = append(e.headers, sighting{from, certified})
	}
	return certified.Header
}

func (e *Evidence) addSet(members []chain.Validator) chain.Hash {
	hash := digest("set", &members)
	e.sets[hash] = members
	return hash
}

func (e *Evidence) addWireSet(wire []record.Validator) chain.Hash {
	var members []chain.Validator
	for _, member := range wire {
		members = append(members, chain.Validator(member))
	}
	return e.addSet(members)
}

func (e *Evidence) addBlock(from source, wire *record.Block, withBody bool) error {
	header := e.sight(from, wire.Block.Canonical())
	e.addWireSet(wire.Signers)
	e.copies = append(e.copies, blockCopy{from, header.Height, resultsRoot(wire.Results)})
	if !withBody || header.Height != from.ledger.height()+1 {
		return nil
	}
	body, err := codec.Decode[chain.Body](wire.Body)
	if err != nil {
		return fmt.Errorf("the body of block %d: %w", header.Height, err)
	}
	for _, delivery := range body.Deliveries {
		packet := delivery.Packet
		sender := slices.IndexFunc(e.ledgers, func(l *ledger) bool { return packet != nil && l.genesis.Ledger == packet.Header.Ledger })
		if sender >= 0 {
			carrier := from
			carrier.ledger = e.ledgers[sender]
			e.sight(carrier, packet.CertifiedHeader)
		}
	}
	return from.ledger.append(header, &body, wire)
}

func (e *Evidence) notesOf(kind string) []note {
	return slices.DeleteFunc(slices.Clone(e.notes), func(n note) bool { return n.Kind != kind })
}

func (e *Evidence) owns(account chain.Address) bool {
	return slices.Contains(e.setup.Accounts, account)
}
