package relay

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/chain"
	"harbor/codec"
	"harbor/internal/crosschain/transfer"
	"harbor/internal/ledger"
)

// A remote is a Node behind the API. With several clients it uses one until a call fails, or its
// height stands still.
type remote struct {
	clients []harborv1.LedgerServiceClient
	current atomic.Uint64
	height  atomic.Uint64
}

// Remote returns the Node behind clients of the API, which all serve one ledger.
func Remote(clients ...harborv1.LedgerServiceClient) Node { return &remote{clients: clients} }

func call[Request, Response any](ctx context.Context, r *remote,
	method func(harborv1.LedgerServiceClient, context.Context, *Request) (*Response, error), request *Request,
) (*Response, error) {
	if len(r.clients) == 0 {
		return nil, errors.New("no node of the ledger is known")
	}
	if err := ctx.Err(); err != nil {
		// The node that used up the time has been left, and the next is not to blame.
		return nil, err
	}
	current := r.current.Load()
	response, err := method(r.clients[current%uint64(len(r.clients))], ctx, request)
	if err != nil && !errors.Is(ctx.Err(), context.Canceled) {
		// Calls that fail together move on only once.
		r.current.CompareAndSwap(current, current+1)
	}
	return response, err
}

func (r *remote) Header(ctx context.Context, height uint64) (*chain.CertifiedHeader, error) {
	response, err := call(ctx, r, harborv1.LedgerServiceClient.GetHeader, &harborv1.GetHeaderRequest{Height: height})
	if err != nil {
		return nil, err
	}
	return api.ParseCertifiedHeader(response.GetBlock())
}

func (r *remote) Entries(ctx context.Context, after uint64) ([]chain.Bytes, error) {
	response, err := call(ctx, r, harborv1.LedgerServiceClient.GetLog, &harborv1.GetLogRequest{After: after})
	if err != nil {
		return nil, err
	}
	entries := make([]chain.Bytes, len(response.GetEntries()))
	for i, entry := range response.GetEntries() {
		entries[i] = entry
	}
	return entries, nil
}

func (r *remote) Transfers(ctx context.Context, to transfer.Place) (transfer.Offer, error) {
	request := &harborv1.GetTransfersRequest{ToLedgerId: uint32(to.Ledger), After: to.Received, ToRules: to.Rules}
	response, err := call(ctx, r, harborv1.LedgerServiceClient.GetTransfers, request)
	return transfer.Offer{Sent: response.GetSent(), Received: response.GetReceived(), Proof: response.GetProof(), Height: response.GetHeight()}, err
}

func (r *remote) Place(ctx context.Context, from chain.LedgerID) (Place, error) {
	isConsumer := from == chain.ProviderID
	request := &harborv1.GetInboxRequest{FromLedgerId: uint32(from), WithTrusted: isConsumer}
	response, err := call(ctx, r, harborv1.LedgerServiceClient.GetInbox, request)
	if err != nil {
		return Place{}, err
	}
	place := Place{Now: chain.Time(response.GetOwnTimeMs()), Inbox: ledger.Inbox{
		Height: response.GetHeight(), Time: chain.Time(response.GetTimeMs()), MaturedThrough: response.GetMaturedThrough(),
	}}
	if response.GetTakesTransfers() {
		place.Transfers = &transfer.Place{
			Ledger: chain.LedgerID(response.GetOwnLedgerId()), Received: response.GetTransfersReceived(), Confirmed: response.GetTransfersConfirmed(),
			Rules: response.GetRules(), AwaitsProof: response.GetAwaitsProofOfTransfers(),
		}
	}
	var errLog, errSettings, errTrusted error
	place.Log, errLog = api.ParseLogEnd(response.GetLog())
	place.Settings, errSettings = api.ParseSettings(response.GetSettings())
	if isConsumer {
		place.Trusted, errTrusted = api.ParseSet(response.GetTrusted())
	}
	return place, errors.Join(errLog, errSettings, errTrusted)
}

func (r *remote) Deliver(ctx context.Context, delivery *chain.Delivery) error {
	var refusal error
	deliver := func(client harborv1.LedgerServiceClient, ctx context.Context, request *harborv1.DeliverRequest) (*harborv1.DeliverResponse, error) {
		response, err := client.Deliver(ctx, request)
		// A packet is made to fit this node's own word, but a sound node may well refuse evidence.
		if delivery.Evidence != nil && connect.CodeOf(err) == connect.CodeFailedPrecondition {
			refusal, err = err, nil
		}
		return response, err
	}
	response, err := call(ctx, r, deliver, &harborv1.DeliverRequest{Delivery: codec.Encode(delivery)})
	if response.GetRedundant() {
		return ledger.ErrRedundant
	}
	return errors.Join(err, refusal)
}

func (r *remote) AwaitTurn(ctx context.Context, last Turn, wait time.Duration) (Turn, error) {
	request := &harborv1.WaitTurnRequest{ServedHeight: last.Height, EvidenceDigest: last.Digest, WaitMs: uint32(wait.Milliseconds())}
	response, err := call(ctx, r, harborv1.LedgerServiceClient.WaitTurn, request)
	if err != nil {
		return Turn{}, err
	}
	turn := Turn{Wanted: response.GetWanted(), Halted: response.GetHalted(), Height: response.GetHeight(), Digest: response.GetEvidenceDigest()}
	if r.height.Swap(turn.Height) == turn.Height && turn.Digest == last.Digest {
		// A node that is cut off from its peers answers every call, and is of no use.
		r.current.Add(1)
	}
	for _, raw := range response.GetEvidence() {
		evidence, err := codec.DecodeShared[chain.Evidence](raw)
		if err != nil {
			return Turn{}, err
		}
		turn.Evidence = append(turn.Evidence, &evidence)
	}
	return turn, nil
}

func (r *remote) AwaitHeight(ctx context.Context, last uint64, wait time.Duration) (uint64, error) {
	// Height 0 asks for the newest, which is where a relay that has just started begins.
	request := &harborv1.GetHeaderRequest{WaitMs: uint32(wait.Milliseconds())}
	if last > 0 {
		request.Height = last + 1
	}
	response, err := call(ctx, r, harborv1.LedgerServiceClient.GetHeader, request)
	if connect.CodeOf(err) == connect.CodeNotFound && last > 0 {
		return 0, nil
	}
	return response.GetBlock().GetHeader().GetHeight(), err
}
