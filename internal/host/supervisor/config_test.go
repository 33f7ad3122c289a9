package supervisor

import (
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/home"
	"harbor/internal/host/signingkeys"
)

var validConfig = `name = "north"
operator = "` + chain.KeyFromSeed([32]byte{1}).Address().String() + `"
address = "north.example.org:26000"
`

func TestAConfigurationSurvivesBeingSaved(t *testing.T) {
	config, err := parseConfig([]byte(validConfig + `api = "[2001:db8::1]:26100"
seeds = ["south.example.org:26000"]
programs = { guestbook = "/usr/local/bin/guestbook" }`))
	require.NoError(t, err)
	h := home.Home(t.TempDir())
	require.NoError(t, config.Save(h))
	loaded, err := LoadConfig(h)
	require.NoError(t, err)
	require.Equal(t, config, loaded)
}

func TestAWrongConfigurationIsRefusedWithItsCause(t *testing.T) {
	for extra, cause := range map[string]string{
		``:                          "api_listen is needed",
		`api_lisen = ":1"`:          `no setting "api_lisen"`,
		`api = "north:26010"`:       "32 apart",
		`api = "0.0.0.0:26100"`:     "users can reach",
		`api = "north:65530"`:       "port from 1 to 65504",
		`api = "http://north:2610"`: "is not host:port",
		`keep_blocks = "many"`:      "line 4",
		"api = \"north:26100\"\nprograms = { a = \"a\" }": "absolute path",
	} {
		_, err := parseConfig([]byte(validConfig + extra))
		require.ErrorContains(t, err, cause, extra)
	}
}

func TestOnlyWhatIsPublishedToOtherHostsListensOnEveryInterface(t *testing.T) {
	config, err := parseConfig([]byte(validConfig + `api = "127.0.0.1:26100"`))
	require.NoError(t, err)
	require.Equal(t, ":26003", config.peerListen().At(3))
	require.Equal(t, "127.0.0.1:26103", config.apiListen().At(3))

	config.API.Host = "north.example.org"
	node := config.Node("/var/lib/harbor", &chain.Genesis{Domain: chain.Domain{Ledger: 7}, Name: "quill", Slot: 3})
	require.Equal(t, "http://127.0.0.1:26103", node.API)
	require.Equal(t, "/var/lib/harbor/data/7-quill", node.Dir)
}

func TestANodeHoldsTheTwoNewestSigningKeys(t *testing.T) {
	h := home.Home(t.TempDir())
	_, err := signingkeys.Read(h)
	require.ErrorIs(t, err, os.ErrNotExist)
	for seed := range byte(11) {
		require.NoError(t, signingkeys.Add(h, chain.KeyFromSeed([32]byte{seed})))
	}
	keys, err := signingkeys.Read(h)
	require.NoError(t, err)
	require.Equal(t, []chain.PrivateKey{chain.KeyFromSeed([32]byte{10}), chain.KeyFromSeed([32]byte{9})}, keys)
}

func TestTheEnvironmentOverridesTheTuning(t *testing.T) {
	t.Setenv("GOGC", "400")
	environment := Tuning(1)
	require.Greater(t, slices.Index(environment, "GOGC=400"), slices.IndexFunc(environment, func(entry string) bool {
		return strings.HasPrefix(entry, "GOGC=")
	}))
}

func TestAValidatorsNodeHasTwoThreadsOnOneCore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	require.Equal(t, "GOMAXPROCS=2", validatorTuning()[0])
	require.Equal(t, "GOMAXPROCS=1", Tuning(1950)[0], "a devnet knows that it is a crowd")
}

func TestQuickCrashesBackOffAndASteadyRunForgivesThem(t *testing.T) {
	var delay time.Duration
	for _, want := range []time.Duration{firstDelay, 2 * firstDelay, 4 * firstDelay} {
		delay = nextDelay(delay, 0)
		require.Equal(t, want, delay)
	}
	require.Equal(t, longestDelay, nextDelay(longestDelay, 0))
	require.Equal(t, firstDelay, nextDelay(longestDelay, steadyRun))
}

func TestASilentNodeCountsAsMissingBlocks(t *testing.T) {
	genesis := &chain.Genesis{Settings: chain.DevnetSettings()}
	start := time.Now()
	seated := &Report{InSet: true, Missed: 5, DowntimeWindow: 100, BlockInterval: 500 * chain.Millisecond}
	for name, test := range map[string]struct {
		last          *Report
		missed, limit uint64
	}{
		"never heard":     {nil, 60, 1710},
		"in the set":      {seated, 125, 95},
		"outside the set": {&Report{}, 0, 0},
	} {
		r := (&drift{last: test.last, heardAt: start}).estimate(genesis, start.Add(time.Minute))
		require.Equal(t, []uint64{test.missed, test.limit}, []uint64{r.Missed, r.missedLimit()}, name)
		require.Equal(t, test.missed > 0, r.drifting(), name)
	}
}

func TestTheWarningCountsWhatThePenaltyCounts(t *testing.T) {
	for name, test := range map[string]struct {
		Report
		warned bool
	}{
		"one block in 25":            {Report{Missed: 6, WindowMissed: 30, WindowAttended: 1}, true},
		"stopped late in its window": {Report{Missed: 30, WindowMissed: 31, WindowAttended: 400}, true},
		"a restart":                  {Report{Missed: 20, WindowMissed: 20}, false},
		"back from an outage":        {Report{WindowMissed: 100, WindowAttended: 100}, false},
	} {
		test.DowntimeWindow = 10_000
		require.Equal(t, test.warned, test.drifting(), name)
	}
}

func TestStoppingIsNotSafeUntilTheLedgerHasPassedTheExit(t *testing.T) {
	const exit = 50
	require.False(t, (*Report)(nil).past(exit))
	require.False(t, (&Report{CaughtUp: true, ProviderHeight: exit - 1}).past(exit), "an update may yet seat it")
	require.False(t, (&Report{CaughtUp: true, ProviderHeight: exit, InSet: true}).past(exit), "it is the last validator")
	require.True(t, (&Report{CaughtUp: true, ProviderHeight: exit}).past(exit))
}

func FuzzParseConfig(f *testing.F) {
	f.Add(validConfig + `api = "north:26100"`)
	f.Add("[programs]\na = 1")
	f.Fuzz(func(t *testing.T, text string) {
		if config, err := parseConfig([]byte(text)); err == nil {
			again, err := ParseEndpoint(config.Address.String())
			require.NoError(t, err)
			require.Equal(t, config.Address, again)
		}
	})
}

func parseConfig(text []byte) (*Config, error) {
	config := &Config{Data: DefaultData}
	return config, home.ParseTOML(text, config)
}
