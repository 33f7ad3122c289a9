package explorer_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/apps/lending"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/node/explorer"
)

func serve(t *testing.T, method, path string, change func(*http.Request)) *httptest.ResponseRecorder {
	request, response := httptest.NewRequestWithContext(t.Context(), method, path, nil), httptest.NewRecorder()
	if change != nil {
		change(request)
	}
	explorer.Handler().ServeHTTP(response, request)
	return response
}

func TestThePageAndAllThatItNamesAreServed(t *testing.T) {
	page := serve(t, http.MethodGet, "/", nil)
	require.Equal(t, http.StatusOK, page.Code)
	require.Contains(t, page.Header().Get("Content-Type"), "text/html")
	names := regexp.MustCompile(`(?:src|href)="([^"]+)"`).FindAllStringSubmatch(page.Body.String(), -1)
	require.NotEmpty(t, names)
	size := 0
	for _, name := range names {
		file := serve(t, http.MethodGet, "/"+name[1], nil)
		require.Equal(t, http.StatusOK, file.Code, name[1])
		size += file.Body.Len()
	}
	require.Less(t, size, 250<<10, "every node carries the bundle, so it stays small")
}

func TestNothingElseIsServed(t *testing.T) {
	for _, path := range []string{"/missing.js", "/bundle/index.html", "/..%2Fexplorer.go", "/%2E"} {
		require.Equal(t, http.StatusNotFound, serve(t, http.MethodGet, path, nil).Code, path)
	}
	require.Equal(t, http.StatusNotFound, serve(t, http.MethodPost, "/other.v1.Service/Call", nil).Code)
	require.Equal(t, http.StatusMethodNotAllowed, serve(t, http.MethodPost, "/", nil).Code)
}

func TestAnUnchangedFileIsNotSentAgain(t *testing.T) {
	tag := serve(t, http.MethodGet, "/explorer.js", nil).Header().Get("ETag")
	withTag := func(r *http.Request) { r.Header.Set("If-None-Match", tag) }
	require.Equal(t, http.StatusNotModified, serve(t, http.MethodGet, "/explorer.js", withTag).Code)
	require.Equal(t, http.StatusOK, serve(t, http.MethodGet, "/explorer.css", withTag).Code)
}

func TestThePolicyAllowsOnlyTheNodesScriptsWhateverHostAProxyNames(t *testing.T) {
	policyAt := func(host string) string {
		return serve(t, http.MethodGet, "/", func(r *http.Request) { r.Host = host }).Header().Get("Content-Security-Policy")
	}
	require.Contains(t, policyAt("127.0.0.1:23200"), "default-src 'none'; script-src 'self';")
	require.Equal(t, policyAt("127.0.0.1:23200"), policyAt("a;script-src *:80"))
}

// The page holds no cryptography, so it has these addresses as text.
func TestThePageNamesEveryAccountWithoutAKey(t *testing.T) {
	script := serve(t, http.MethodGet, "/explorer.js", nil).Body.String()
	for name, account := range map[string]chain.Address{
		"fee pool": chain.FeePool, "other ledgers": chain.Abroad, "lending pool": lending.Pool,
		"stake pool": provider.StakePool, "launch deposits": provider.DepositPool, "fee credit": chain.CreditPool,
	} {
		require.True(t, strings.Contains(script, fmt.Sprintf(`[%q,{name:%q`, account, name)), name)
	}
}
