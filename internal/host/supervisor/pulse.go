package supervisor

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"harbor/internal/sleep"
)

// frozenAfter is how long a supervisor has to answer a request that takes no work.
const frozenAfter = 20 * time.Second

// whileAnswering returns a context that ends once a supervisor has been silent for a span. An order may rightly take
// minutes, so it has no deadline of its own. The probe bears no token, and every release refuses it at once.
func whileAnswering(ctx context.Context, address string, span time.Duration) (context.Context, context.CancelFunc) {
	ctx, end := context.WithCancelCause(ctx)
	go func() {
		for sleep.For(ctx, span/10) {
			if errors.Is(probe(ctx, address, span), context.DeadlineExceeded) {
				end(fmt.Errorf("it has been silent for %v, so it may be frozen", span))
			}
		}
	}()
	return ctx, func() { end(nil) }
}

func probe(ctx context.Context, address string, within time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address+"/nodes", nil)
	if err != nil {
		return err
	}
	response, err := controlClient.Do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}
