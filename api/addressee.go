package api

import (
	"net/http"
	"strconv"
	"strings"

	"harbor/api/harborv1"
	"harbor/chain"
)

// addresseePrefix begins the Accept header of a call that names its ledger. A browser sends that header without
// asking first, so it passes older nodes and operators' proxies, which allow no new one.
const addresseePrefix = "*/*; ledger="

// DialLedger is Dial for calls that name their ledger. They reach a retired one even after a newer one has taken its ports.
func DialLedger(client *http.Client, nodeURL string, id chain.LedgerID) harborv1.LedgerServiceClient {
	if id == chain.ProviderID {
		return Dial(client, nodeURL)
	}
	return dial(addressingClient{waryClient{joiningClient{client}}, addresseePrefix + strconv.Itoa(int(id))}, nodeURL)
}

type addressingClient struct {
	waryClient
	accept string
}

func (c addressingClient) Do(r *http.Request) (*http.Response, error) {
	r.Header.Set("Accept", c.accept)
	return c.waryClient.Do(r)
}

// Addressee returns the ledger that a call names.
func Addressee(r *http.Request) (_ chain.LedgerID, isNamed bool) {
	digits, isNamed := strings.CutPrefix(r.Header.Get("Accept"), addresseePrefix)
	if !isNamed {
		return 0, false
	}
	id, err := strconv.ParseUint(digits, 10, 32)
	return chain.LedgerID(id), err == nil
}
