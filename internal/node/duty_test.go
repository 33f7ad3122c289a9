package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/engine/recovery"
	"harbor/internal/node/server"
)

func TestTheMissingRecordOfAWrongKeyDoesNotHideThatKey(t *testing.T) {
	s := service{startAlone(t)}
	for problem, shown := range map[string]string{recovery.LostRecord: "WRONG SIGNING KEY", "the disk is full": "the disk is full"} {
		var status server.Status
		status.Problem = problem
		s.judgeKey(&status, chain.NewPrivateKey().Public(), "")
		require.Contains(t, status.Problem, shown)
	}
}
