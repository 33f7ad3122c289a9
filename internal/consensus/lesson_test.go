package consensus

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/consensus/schedule"
)

// TestLessons plays each file of testdata to one validator's rules. A line is an event, and the lines
// after it that start with "->" are all that the validator does in answer. Blocks are capital
// letters, a block is due at 1s, and the lease ends at 60s.
func TestLessons(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		t.Run(strings.TrimSuffix(filepath.Base(file), ".txt"), func(t *testing.T) {
			script, err := os.ReadFile(file)
			require.NoError(t, err)
			l := &lesson{t: t}
			var played strings.Builder
			for line := range strings.Lines(string(script)) {
				if strings.HasPrefix(line, "->") {
					continue
				}
				played.WriteString(line)
				if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
					l.play(words)
					played.WriteString(l.answer())
				}
			}
			require.Equal(t, string(script), played.String())
		})
	}
}

const epoch chain.Time = 1_800_000_000_000

type lesson struct {
	t         *testing.T
	rules     *Rules
	situation Situation
	headers   map[string]*chain.Header
	names     map[chain.Hash]string
	announced bool
}

func testKey(i int) chain.PrivateKey { return chain.KeyFromSeed(sha256.Sum256([]byte{byte(i)})) }

func testSet(t testing.TB, powers ...uint64) *chain.Set {
	var members []chain.Validator
	for i, power := range powers {
		members = append(members, chain.Validator{Name: fmt.Sprintf("v%03d", i), Power: power, Key: testKey(i).Public()})
	}
	set, err := chain.NewSet(members)
	require.NoError(t, err)
	return set
}

func equalPowers(count int) []uint64 {
	powers := make([]uint64, count)
	for i := range powers {
		powers[i] = 1
	}
	return powers
}

func (l *lesson) play(words []string) {
	last := words[len(words)-1]
	switch line := strings.Join(words, " "); {
	case words[0] == "start":
		l.start(last)
	case words[0] == "at":
		l.situation.Now = l.duration(last)
	case words[0] == "proposal":
		l.propose(words[1], words[2:])
	case words[0] == "ran":
		l.rules.OnValid(l.header(last).Hash())
	case words[0] == "certificate":
		statement := chain.Statement{Position: chain.Position{Height: l.rules.Number, Round: l.round(last)}}
		require.NoError(l.t, statement.Kind.UnmarshalText([]byte(words[1])))
		if statement.Kind != chain.KindSkip {
			statement.Block = l.header(words[2]).Hash()
		}
		l.rules.OnCertificate(&chain.Certificate{Statement: statement}, l.situation.Now)
		l.situation.OthersSkip = false
	case line == "a third skips":
		l.situation.OthersSkip = true
	case line == "half skips":
		l.situation.OthersSkip, l.situation.HalfSkips = true, true
	case words[0] == "leader":
		l.situation.QuietSince = l.situation.Now
		l.situation.Leader = map[string]Presence{"present": Present, "quiet": Quiet, "gone": Gone}[last]
	case words[0] == "beat":
		l.rules.Beat = l.duration(last)
	case words[0] == "trip":
		l.situation.RoundTrip = l.duration(last)
	case line == "part arrives":
		l.situation.HeardAt = l.situation.Now
	case line == "building":
		l.situation.Building = true
	case words[0] == "built":
		l.situation.Built = l.header(last).Hash()
	case line == "may sign":
		l.situation.MaySign = true
	case line == "answers are missing":
		l.situation.MaySign, l.situation.AwaitsRoll = false, true
	case line == "packet arrives":
		l.situation.CanBuild = true
	case line == "no packet":
		l.situation.CanBuild = false
	default:
		l.t.Fatalf("unknown event %q", line)
	}
}

// start takes "voter", "restarted", or the round that this validator leads.
func (l *lesson) start(role string) {
	turns := schedule.ByAttendance(1, 7, testSet(l.t, equalPowers(100)...), nil)
	self := turns.Leader(50)
	if role != "voter" && role != "restarted" {
		self = turns.Leader(l.round(role))
	}
	*l = lesson{
		t: l.t, headers: map[string]*chain.Header{}, names: map[chain.Hash]string{},
		situation: Situation{MaySign: role != "restarted", CanBuild: true},
		rules: New(Height{
			Number: 7, Schedule: turns, Self: self, Due: time.Second, Patience: 700 * time.Millisecond, Beat: time.Second,
			ClockAllowance: 2 * chain.Second, LeaseEnd: epoch.Add(chain.Minute),
		}, 0),
	}
}

func (l *lesson) clock() chain.Time { return epoch.Add(chain.DurationOf(l.situation.Now)) }

func (l *lesson) duration(text string) time.Duration {
	d, err := time.ParseDuration(text)
	require.NoError(l.t, err)
	return d
}

func (l *lesson) round(text string) uint32 {
	round, err := strconv.ParseUint(text, 10, 32)
	require.NoError(l.t, err)
	return uint32(round)
}

// header makes a block, as the current leader's, the first time that it is named.
func (l *lesson) header(name string) *chain.Header {
	if l.headers[name] == nil {
		leader := l.rules.Schedule.Set().Members()[l.rules.Leader()].Name
		l.headers[name] = &chain.Header{Time: l.clock(), Leader: leader, TxCount: 1, Body: chain.Hash{name[0]}}
	}
	l.names[l.headers[name].Hash()] = name
	return l.headers[name]
}

func (l *lesson) propose(name string, stamp []string) {
	header := l.header(name)
	if len(stamp) > 0 {
		header.Time = chain.TimeOf(epoch.Std().Add(l.duration(stamp[1])))
	}
	l.rules.OnProposal(header, l.clock())
}

func (l *lesson) answer() string {
	var out strings.Builder
	say := func(format string, arguments ...any) { fmt.Fprintf(&out, "-> "+format+"\n", arguments...) }
	l.situation.Clock = l.clock()
	for action := l.rules.Next(l.situation); action.Wake == 0; action = l.rules.Next(l.situation) {
		switch s := action.Sign; {
		case action.Repeat:
			say("repeat")
		case s.Kind == chain.KindSkip:
			say("skip round %d", s.Round)
		default:
			say("%v %s round %d", s.Kind, l.names[s.Block], s.Round)
		}
		l.rules.OnSigned(action.Sign)
	}
	if final := l.rules.Final(); final != nil && !l.announced {
		l.announced = true
		say("final %s", l.names[final.Block])
		if late, ok := l.rules.Attend(l.situation.MaySign); ok {
			say("attend with %v %s round %d", late.Kind, l.names[late.Block], late.Round)
		}
	}
	return out.String()
}
