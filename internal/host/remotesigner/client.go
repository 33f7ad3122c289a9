package remotesigner

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"time"

	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/host/home"
	"harbor/internal/sockopt"
)

const (
	// answerWithin is how long a signer has to connect, and to answer a beat. A node that has been cut off from it, and
	// may have been replaced, goes on for no longer than this.
	answerWithin = 3 * time.Second
	// workWithin is how long it has for a call that needs its disk or the provider.
	workWithin     = 15 * time.Second
	maxAnswerBytes = 1 << 20
)

// ErrRefused means that the signer was reached, and said no.
var ErrRefused = errors.New("refuses")

// A Client calls a signer in one host's name. It keeps no connection but its Lines.
type Client struct {
	hostPort  string
	transport *http.Transport
}

// NewClient does not connect yet.
func NewClient(h home.Home, address Address) (*Client, error) {
	expected, hostPort, err := address.Split()
	if err != nil {
		return nil, err
	}
	identity, err := Identity(h)
	if err != nil {
		return nil, err
	}
	config, err := TLS(identity)
	if err != nil {
		return nil, err
	}
	config.VerifyConnection = func(state tls.ConnectionState) error {
		if found, isProven := PeerOf(&state); !isProven || found != expected {
			return fmt.Errorf("what answers there has the ID %v, and validator.toml names another", found)
		}
		return nil
	}
	dial := func(ctx context.Context, network, address string) (net.Conn, error) {
		return sockopt.Dial(ctx, &net.Dialer{Timeout: answerWithin}, network, address)
	}
	return &Client{hostPort, &http.Transport{
		TLSClientConfig: config, DialContext: dial, TLSHandshakeTimeout: answerWithin, ResponseHeaderTimeout: workWithin, MaxIdleConnsPerHost: -1,
	}}, nil
}

// Status returns the whole validator's.
func (c *Client) Status(ctx context.Context) (*Status, error) {
	return ask[Status](ctx, c, StatusPath, nil)
}

// Keys returns the public halves of the signing keys, the newest first.
func (c *Client) Keys(ctx context.Context) ([]chain.PublicKey, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	return status.Keys, nil
}

// Prove has the newest key sign a claim.
func (c *Client) Prove(ctx context.Context, claim Claim) (*provider.SigningKey, error) {
	return ask[provider.SigningKey](ctx, c, ProofPath, claim)
}

// AddKey has the signer make a key to follow its newest.
func (c *Client) AddKey(ctx context.Context) error {
	_, err := ask[chain.PublicKey](ctx, c, KeysPath, nil)
	return err
}

func ask[Answer any](ctx context.Context, c *Client, path string, question any) (*Answer, error) {
	ctx, cancel := context.WithTimeout(ctx, workWithin)
	defer cancel()
	response, err := c.post(ctx, path, question)
	if err != nil {
		return nil, err
	}
	answer, body := new(Answer), response.Body
	if err := errors.Join(json.NewDecoder(io.LimitReader(body, maxAnswerBytes)).Decode(answer), body.Close()); err != nil {
		return nil, fmt.Errorf("the signer at %s gave no answer: %w", c.hostPort, err)
	}
	return answer, nil
}

func (c *Client) post(ctx context.Context, path string, question any) (*http.Response, error) {
	text, err := json.Marshal(question)
	if err != nil {
		return nil, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+c.hostPort+path, bytes.NewReader(text))
	if err != nil {
		return nil, err
	}
	wanted := http.StatusOK
	if path == ShiftsPath {
		request.Header, wanted = http.Header{"Connection": {"Upgrade"}, "Upgrade": {Upgrade}}, http.StatusSwitchingProtocols
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("the signer at %s cannot be reached: %w", c.hostPort, err)
	}
	if response.StatusCode == wanted {
		return response, nil
	}
	// Whatever has come of the reason will do.
	reason, _ := io.ReadAll(io.LimitReader(response.Body, 1000))
	_ = response.Body.Close()
	return nil, fmt.Errorf("the signer at %s %w: %s", c.hostPort, ErrRefused, bytes.TrimSpace(reason))
}
