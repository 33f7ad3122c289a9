package api

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"
)

// A ProxyError is the answer 429, 502, 503 or 504 from a proxy in front of a node. The call may succeed if it is
// repeated, and the node may have got it.
type ProxyError struct {
	Status int
	// RetryAfter is the wait that the proxy asked for, or zero.
	RetryAfter time.Duration
}

func (e *ProxyError) Error() string { return fmt.Sprintf("%d %s", e.Status, http.StatusText(e.Status)) }

// isProxysRefusal leaves out errors in JSON, as a node's own are. Connect reads those, and takes these statuses as passing too.
func isProxysRefusal(request *http.Request, response *http.Response) bool {
	switch response.StatusCode {
	case http.StatusTooManyRequests, http.StatusBadGateway, http.StatusServiceUnavailable, http.StatusGatewayTimeout:
		return isStream(request) || !strings.HasPrefix(response.Header.Get("Content-Type"), "application/json")
	}
	return false
}

func isStream(request *http.Request) bool {
	return strings.HasPrefix(request.Header.Get("Content-Type"), "application/connect+")
}

func proxyErrorOf(response *http.Response) error {
	// The body is only a page for people.
	_ = response.Body.Close()
	seconds, _ := strconv.ParseUint(response.Header.Get("Retry-After"), 10, 16)
	return &ProxyError{response.StatusCode, time.Duration(seconds) * time.Second}
}

// ShowURL returns a node's URL with any name and password hidden, since some proxies take a secret as the name.
// Every URL that is printed or logged goes through it.
func ShowURL(text string) string {
	// This does not parse the URL, since one with a slip in it gets printed too.
	end := strings.LastIndex(text, "@")
	if end < 0 {
		return text
	}
	for _, scheme := range []string{"http://", "https://"} {
		if strings.HasPrefix(text, scheme) {
			return scheme + "xxxxx" + text[end:]
		}
	}
	return "xxxxx" + text[end:]
}
