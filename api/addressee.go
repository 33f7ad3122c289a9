package api

import (
	"errors"
	"mime"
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

// Addressee returns the ledger that a call names, in any media range of its Accept header.
func Addressee(r *http.Request) (id chain.LedgerID, isNamed bool, _ error) {
	for mediaRange := range strings.SplitSeq(strings.Join(r.Header.Values("Accept"), ","), ",") {
		// Libraries send malformed ranges of their own, which are no reason to refuse a call.
		if !strings.Contains(strings.ToLower(mediaRange), "ledger") {
			continue
		}
		_, parameters, malformed := mime.ParseMediaType(mediaRange)
		digits, found := parameters["ledger"]
		if malformed == nil && !found {
			continue
		}
		named, err := strconv.ParseUint(digits, 10, 32)
		if err != nil || isNamed && chain.LedgerID(named) != id {
			return 0, false, errors.New(`it must name one ledger by its id, as in "*/*; ledger=3"`)
		}
		id, isNamed = chain.LedgerID(named), true
	}
	return id, isNamed, nil
}
