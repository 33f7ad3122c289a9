package api

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"connectrpc.com/connect"

	"harbor/api/harborv1"
	"harbor/internal/sockopt"
)

// ErrTryNext means that the same call may be served by another host of the URL's name.
var ErrTryNext = sockopt.ErrTryNext

// mostDials bounds the connections that are being made to one node. Without it, each call that finds no connection with
// room makes its own, and all but one are closed again. Under HTTP/2 a connection stops counting once it is full.
const mostDials = 4

// NewHTTPClient returns a client that keeps one HTTP/2 connection to each node, with or without
// TLS, and notices within half a minute when the other end has gone.
func NewHTTPClient() *http.Client {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{
		Transport: &http.Transport{
			Protocols:              &protocols,
			DialContext:            sockopt.NewRotation(&net.Dialer{Timeout: 5 * time.Second, Control: sockopt.SharePort}).Dial,
			MaxConnsPerHost:        mostDials,
			TLSHandshakeTimeout:    5 * time.Second,
			IdleConnTimeout:        time.Minute,
			DisableCompression:     true,
			MaxResponseHeaderBytes: maxErrorBytes,
			HTTP2:                  &http.HTTP2Config{SendPingTimeout: 15 * time.Second, PingTimeout: 10 * time.Second},
		},
		// A node is not trusted to send its clients to other hosts.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// Dial returns the unverified API of the node at a URL. It connects at the first call.
func Dial(client *http.Client, nodeURL string) harborv1.LedgerServiceClient {
	return dial(waryClient{joiningClient{client}}, nodeURL)
}

func dial(client connect.HTTPClient, nodeURL string) harborv1.LedgerServiceClient {
	// Hashes and signatures do not compress, so gzip would only cost both ends time.
	return harborv1.NewLedgerServiceClient(client, strings.TrimRight(nodeURL, "/"),
		connect.WithAcceptCompression("gzip", nil, nil), connect.WithReadMaxBytes(MaxResponseBytes), connect.WithCodec(answerCodec{}))
}

// ParseURL reads a node's URL.
func ParseURL(text string) (*url.URL, error) {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Hostname() == "" {
		return nil, fmt.Errorf("%.100q is not a node's URL, such as http://127.0.0.1:7200", ShowURL(text))
	}
	return parsed, nil
}
