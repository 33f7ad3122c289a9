package usertest

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAVoteIsWithdrawnThoughItCouldNoLongerBeCast(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0 --set block_interval=300ms")
	const motion = "settings vote retire_after=64s "
	sh.run(motion + "--from v0")
	sh.run(motion + "--from v1")
	sh.vote("settings vote block_interval=500ms")
	sh.refuse("must be at least", motion+"--from v2")
	sh.run(motion + "--withdraw --from v0")

	sh.vote("settings vote block_interval=300ms")
	require.Contains(sh, sh.run(motion+"--from v2"), "needs over two thirds")
}
