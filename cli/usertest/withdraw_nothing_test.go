package usertest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAWithdrawalThatTakesNothingBackFails(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0 --set block_interval=300ms")
	const motion, delayed = "settings vote block_interval=500ms", "settings vote block_interval=500ms --at-height 5000"
	sh.run(delayed + " --from v0")
	sh.refuse("`"+delayed+"`", motion+" --withdraw --from v0")
	require.Contains(sh, sh.run(delayed+" --withdraw --from v0"), "withdrew its vote")
	sh.refuse("has no open vote", delayed+" --withdraw --from v0")
	sh.vote(delayed)
	sh.refuse("the motion has passed, so", delayed+" --withdraw --from v0")
}
