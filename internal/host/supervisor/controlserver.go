package supervisor

import (
	"context"
	"crypto/rand"
	"crypto/subtle"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"harbor/internal/budget"
	"harbor/internal/sleep"
	"harbor/internal/storage/disk"
)

const (
	// maxControlRequest has room for the keys of the largest set.
	maxControlRequest = 64 << 10
	// maxControlConnections keeps other users of the machine, who can connect too, from taking the supervisor's files.
	maxControlConnections = 64
)

type connectionKey struct{}

// publishRetry is short, since pruning frees a full disk within a moment of the nodes' start.
const publishRetry = time.Second

// publish makes the file that tells the home's owner how to reach the controls. A full disk only delays
// that: the nodes must run, so that they can prune.
func (s *supervisor) publish(ctx context.Context, tasks *sync.WaitGroup, write func() error) error {
	err := write()
	if !disk.IsFull(err) {
		return err
	}
	s.Log.Error("the disk is full, so `harbor validator status` cannot reach this process yet; free some space, or set keep_blocks and start again")
	tasks.Go(func() {
		for err != nil && sleep.For(ctx, publishRetry) {
			err = write()
		}
	})
	return nil
}

// listenForControl serves the controls until the returned server is closed.
func (s *supervisor) listenForControl(ctx context.Context, tasks *sync.WaitGroup) (*http.Server, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	access := controlAccess{PID: os.Getpid(), Address: listener.Addr().String(), Token: rand.Text()}
	text, err := json.Marshal(access)
	if err == nil {
		err = s.publish(ctx, tasks, func() error {
			return renameio.WriteFile(accessPath(s.Home), text, 0o600, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(s.Home.Path("run")))
		})
	}
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	routes := http.NewServeMux()
	routes.HandleFunc("POST /{verb}", func(w http.ResponseWriter, r *http.Request) {
		answer, code := s.answerControl(w, r, access.Token)
		w.WriteHeader(code)
		_ = json.NewEncoder(w).Encode(answer) // It fails only if the caller has gone.
	})
	server := &http.Server{
		BaseContext: func(net.Listener) context.Context { return ctx },
		Handler:     routes, ReadHeaderTimeout: time.Minute, IdleTimeout: 5 * time.Second, MaxHeaderBytes: 4 << 10,
		ConnContext: func(ctx context.Context, c net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, c)
		},
	}
	go func() {
		if err := server.Serve(budget.Limit(listener, maxControlConnections)); !errors.Is(err, http.ErrServerClosed) {
			s.Log.Error("the controls have stopped; restart the validator to get them back", "cause", err)
		}
	}()
	return server, nil
}

func (s *supervisor) answerControl(w http.ResponseWriter, r *http.Request, token string) (controlAnswer, int) {
	if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), []byte("Bearer "+token)) != 1 {
		return controlAnswer{Error: "only the owner of the validator's home may control it"}, http.StatusUnauthorized
	}
	// Only a connection with the token is safe from being cut off for a newer one.
	defer r.Context().Value(connectionKey{}).(*budget.Conn).Serve()()
	var request controlRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxControlRequest)).Decode(&request); err != nil {
		return controlAnswer{Error: "the order cannot be read: " + err.Error()}, http.StatusBadRequest
	}
	verb := r.PathValue("verb")
	var data []byte
	var err error
	if verb == "inspect" {
		data, err = s.inspect(r.Context(), request)
	} else {
		err = s.obey(r.Context(), verb, request)
	}
	if err != nil {
		return controlAnswer{Error: err.Error()}, http.StatusConflict
	}
	return controlAnswer{Status: s.status(r.Context(), verb == "status"), Data: data}, http.StatusOK
}

func (s *supervisor) obey(ctx context.Context, verb string, request controlRequest) error {
	if verb == "nodes" || verb == "status" {
		return nil
	}
	if verb == "check-installed" {
		return s.checkInstalled(ctx, request.Need)
	}
	if verb == "keep-keys" {
		return s.keys.Keep(ctx, request.Keys...)
	}
	chosen, err := s.choose(request.Ledgers)
	if err != nil {
		return err
	}
	s.Log.Info("order from the operator", "order", verb, "ledgers", request.Ledgers)
	switch verb {
	case "hold":
		return each(chosen, func(_ int, l *ledger) error { l.hold(); return nil })
	case "release":
		return s.release(ctx, chosen, request.Await)
	case "roll":
		return s.roll(ctx, chosen, request.Rotating)
	case "restart-at":
		return s.restart.Set(ctx, request.At)
	case "settle":
		return s.settleAll(ctx)
	case "pause-relay", "resume-relay":
		s.pauseRelays(chosen, verb == "pause-relay")
		return nil
	case "block":
		s.block(ctx, chosen, request.Keys, len(request.Ledgers) == 0)
		return nil
	default:
		return fmt.Errorf("%w %q; restart it with this program", ErrUnknownOrder, verb)
	}
}
