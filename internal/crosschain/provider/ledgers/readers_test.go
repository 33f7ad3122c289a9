package ledgers

import (
	"testing"

	"harbor/codec/codectest"
	"harbor/internal/crosschain/provider/validators"
)

func TestTypeScriptReadsTheProvidersRecords(t *testing.T) {
	codectest.RequireReaders(t, "../../../../web/client/src/chain/provider.gen.ts", map[string]any{
		"Ledger": Record{}, "Claim": claim{}, "Tip": Tip{}, "End": End{}, "Validator": validators.Record{},
	})
}
