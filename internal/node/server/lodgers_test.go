package server_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/node/server"
)

func TestACallGetsTheLedgerThatItNamesOrARefusal(t *testing.T) {
	lodger := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(w, "the lodger") }))
	lodger.Config.Protocols = new(http.Protocols)
	lodger.Config.Protocols.SetUnencryptedHTTP2(true)
	lodger.Start()
	defer lodger.Close()
	addresses := map[chain.LedgerID]string{3: lodger.Listener.Addr().String()}
	handler := server.New(serve(t, "quill").node, server.Options{Lodger: func(id chain.LedgerID) string { return addresses[id] }})
	for answer, headers := range map[string][]string{
		"the lodger": {
			"*/*; ledger=3", "*/*;ledger=3", "*/*; Ledger=3", `*/*; ledger="3"`, "application/json; ledger=3; q=0.9",
			"text/html, */*; ledger=3", "text/html\n*/*; ledger=3", "*; q=.2, */*; ledger=3, text/*; ledger=3",
		},
		`"quill"`:            {"", "*/*", "*/*; ledger=1", "text/html, image/gif, *; q=.2, */*; q=.2", "nonsense;;"},
		`"unavailable"`:      {"*/*; ledger=99", "*/*; ledger=0"},
		`"invalid_argument"`: {"*/*; ledger=quill", "*/*; ledger=", "*/*; ledger=3; ledger=1", "*/*; ledger=3, */*; ledger=1", "ledger=3", "*/*; ledger=4294967299"},
	} {
		for _, accept := range headers {
			request := httptest.NewRequest(http.MethodPost, "/harbor.v1.LedgerService/GetStatus", strings.NewReader("{}"))
			request.Header = http.Header{"Content-Type": {"application/json"}, "Accept": strings.Split(accept, "\n")}
			recorder := httptest.NewRecorder()
			handler.ServeHTTP(recorder, request)
			require.Contains(t, recorder.Body.String(), answer, accept)
		}
	}
}
