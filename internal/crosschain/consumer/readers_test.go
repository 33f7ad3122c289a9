package consumer

import (
	"testing"

	"harbor/app"
	"harbor/chain"
	"harbor/codec/codectest"
)

func TestTypeScriptReadsAConsumersRecords(t *testing.T) {
	codectest.RequireReaders(t, "../../../web/client/src/chain/consumer.gen.ts", map[string]any{"Progress": progress{}, "Port": app.Port{}, "StateTerms": chain.StateTerms{}})
}
