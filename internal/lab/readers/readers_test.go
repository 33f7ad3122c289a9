package readers

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"harbor/api"
	"harbor/api/harborv1"
)

func TestADeadNodeIsToldFromOneThatRefuses(t *testing.T) {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == harborv1.LedgerServiceQueryProcedure {
			panic(http.ErrAbortHandler)
		}
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeUnavailable, errors.New("catching up")))
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	dial := func() harborv1.LedgerServiceClient { return api.Dial(api.NewHTTPClient(), server.URL) }

	_, refused := dial().GetStatus(t.Context(), &harborv1.GetStatusRequest{})
	_, aborted := dial().Query(t.Context(), &harborv1.QueryRequest{})
	server.Close()
	_, dead := dial().GetStatus(t.Context(), &harborv1.GetStatusRequest{})
	require.Equal(t, []string{"unavailable", BrokenOff, Unreachable}, []string{causeOf(refused), causeOf(aborted), causeOf(dead)})
}
