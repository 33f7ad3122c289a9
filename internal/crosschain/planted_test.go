package crosschain

import (
	"flag"
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/lab/planttest"
)

var planted = flag.Bool("planted", false, "plant each fault in a build of its own")

// A fault is one piece of the product's source, and what to put in its place.
type fault struct{ name, file, right, wrong string }

const inProvider, inTransfer = "internal/crosschain/provider/", "internal/crosschain/transfer/"

// The random histories must catch these.
var faults = []fault{
	{"payouts share the queue of transfers", inProvider + "stake/payout.go", "\treturn ownQueue\n", "\treturn sharedQueue\n"},
	{"payouts stay behind in the shared queue", inProvider + "role.go", "\t\tstake.LeaveSharedQueue(b.Context)\n", ""},
	{"a payment to an account without a key is lost", "apps/payments/payments.go", "c.CheckPayee(p.To); err != nil", "c.CheckPayee(p.To); false"},
	{"a transfer to an account without a key is lost", "app/keyless.go", "c.AssetBalance(t.To, t.Asset)+t.Amount > held", "held > chain.MaxAmount"},
	{"foreign fees are stranded", "internal/crosschain/consumer/fees.go", "\t\tsendForeignFees(b)\n", ""},
	{"transfers wait for a ledger on the first rules", inTransfer + "hub.go", "case to.isUnproven:", "case false:"},
	{"a user dates its own fees", inProvider + "earning.go", " || c.Rules >= chain.FairRules && t.From != chain.FeePool", ""},
	{"trifles hurry a backlog", inProvider + "rewards/pot.go", "\t\tmean.low++\n", ""},
	{"a takeover from before a transfer is overlooked", inTransfer + "locate.go", "\t\their = line.Predecessor\n", "\t\tbreak\n"},
	{"a launch that waits takes a retired name", inProvider + "ledgers/ledgers.go", "\t\tif r.State != Launching {", "\t\tif true {"},
	{"a reader of events stays with a retired ledger", "client/events_reader.go", "successor := r.fate.Successor\n", "successor := new(standing.Fate).Successor\n"},
	{"a reader of events goes past the handover", "client/events_end.go", "return r.endAt(last)", "return r.endAt(last + 1)"},
	{"a return looks like a deposit", "client/deposit.go", "following[0].Kind == chain.EventReturned, t.Refusal", `false, ""`},
	{"a deposit hides its sender and its memo", "client/deposit.go", "= t.From, t.Origin, t.Memo, t.Number", "= e.From, t.Origin, e.Memo, t.Number"},
	{"a ledger ends below its tip", inProvider + "ending/closing.go", "end.Height < r.Inbox.Height || ", ""},
	{"a paid set closes a ledger", inProvider + "ending/closing.go", "if !isLiable {", "if false {"},
	{"a third closes a ledger", inProvider + "ending/jury.go", "j.Next.IsQuorum(power)", "j.Next.IsOverThird(power)"},
	{"a takeover starts before the end", inProvider + "ledgers/line.go", "if end != nil && end.Height != height {", "if false {"},
	{"a query is not covered", inProvider + "provider.go", "\t\tRewardsQuery, CommissionsQuery,\n",
		"\t\tRewardsQuery, CommissionsQuery, app.NewQuery(\"new\", func(*app.View, struct{}) (int, error) { return 0, nil }),\n"},
}

// These take thousands of transfers, a full state or a node that restarts, so each has a test of its own.
var faultsWithTests = []struct {
	fault
	folder, test string
}{
	{fault{"two collections may have one name", "app/declared.go", "if d != own[0] || i == builds {", "if i < -builds && d != own[0] {"}, "app", "TestTwoCollectionsWithOneName"},
	{fault{"a full provider returns fees", "internal/ledger/arrivals.go", "b.Ledger == chain.ProviderID && t.To == chain.FeePool", "false"}, inProvider, "TestAProviderThatIsFull"},
	{fault{"dust makes every claim fail", inProvider + "rewards/holder.go", "len(rewards) > AssetsPerClaim {", "false {"}, inProvider, "TestDustInManyCurrencies"},
	{fault{"a packet takes 512 transfers", inTransfer + "batch.go", "limit{4096, 480 << 10,", "limit{512, 480 << 10,"}, inTransfer, "TestEveryLedgerCarries"},
	{fault{"one account chokes the exit", "app/exit.go", "sums[i] += min(load, limit)", "sums[i] += min(load, 0)"}, inTransfer, "TestAFloodFailsForItsSenders"},
	{fault{"a waiting transfer is forgotten", inTransfer + "locate.go", "case s.Provider.Queued && ", "case false && "}, inTransfer, "TestAWaitingTransferIsInFlight"},
	{fault{"a node that has restarted exports nothing", "internal/node/server/files.go", "\t\thead, version := s.node.PinLast()\n",
		"\t\thead, version, err := s.node.Pin()\n\t\tif err != nil {\n\t\t\treturn err\n\t\t}\n"}, "client", "TestADeadLedgerIsExported"},
	{fault{"an expired predecessor is only a failed one", "client/after.go", "[]error{ErrAfterFailed, ErrExpired}", "[]error{ErrAfterFailed}"}, "client", "TestChainBehindAFailure"},
}

func (f fault) overlay(t *testing.T) string {
	return planttest.Overlay(t, filepath.Join("..", "..", f.file), f.right, f.wrong)
}

// yielding prepares a command that leaves the processor to other tests, since dozens of these run at once.
func yielding(t *testing.T, program string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "nice", append([]string{"-n", "19", program}, arguments...)...)
}

// build compiles a folder's tests with the fault, and returns what runs them and gives the first failure.
func (f fault) build(t *testing.T, folder string) (run func(flags ...string) (failure []byte)) {
	program, folder := filepath.Join(t.TempDir(), "test"), filepath.Join("..", "..", folder)
	output, err := yielding(t, "go", "test", "-c", "-vet=off", "-ldflags=-s -w", "-overlay", f.overlay(t), "-o", program, folder).CombinedOutput()
	require.NoError(t, err, "%s", output)
	return func(flags ...string) []byte {
		command := yielding(t, program, flags...)
		command.Dir = folder
		output, _ := command.CombinedOutput()
		return regexp.MustCompile(`(?s)--- FAIL.*?\w+\.go:\d+`).Find(output)
	}
}

func TestEveryFaultStillFitsTheSource(t *testing.T) {
	all := slices.Clone(faults)
	for _, f := range faultsWithTests {
		all = append(all, f.fault)
	}
	for _, f := range all {
		t.Run(f.name, func(t *testing.T) { f.overlay(t) })
	}
}

func TestPlantedFaultsAreCaught(t *testing.T) {
	if !*planted {
		t.Skip("it builds the tests once for each fault; ask for it with -planted")
	}
	// A history that fails anyway would seem to catch them all.
	TestRandomHistoriesAgreeWithTheModel(t)
	for _, f := range faults {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			run := f.build(t, "internal/crosschain")
			for seed := range defaultSeeds {
				if failure := run("-test.run", "RandomHistories", "-seeds", "1", "-first-seed", fmt.Sprint(seed+1)); failure != nil {
					t.Logf("%s", failure)
					return
				}
			}
			t.Error("no seed caught the fault")
		})
	}
	for _, f := range faultsWithTests {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			require.NotNil(t, f.build(t, f.folder)("-test.run", f.test), "%s did not catch the fault", f.test)
		})
	}
}
