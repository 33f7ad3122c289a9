package server

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io/fs"
	"slices"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/provider"
	"harbor/internal/ledger"
	"harbor/internal/node/waitingroom"
	"harbor/internal/sandbox/shelf"
	"harbor/internal/storage/state"
)

// application returns the code that the ledger runs now.
func (s *service) application() *app.Application {
	head, _ := s.node.Head()
	return s.node.Rules().After(head).Application
}

func (s *service) runsModule() bool {
	head, _ := s.node.Head()
	return head.Module != chain.Hash{}
}

func (s *service) GetModule(_ context.Context, request *harborv1.GetModuleRequest, stream *connect.ServerStream[harborv1.GetModuleResponse]) error {
	hash, err := api.ParseHash(request.Sha256)
	if err != nil {
		return invalid("sha256", err)
	}
	lacking := refuse(connect.CodeNotFound, "this node does not hold the module %v; ask another", hash)
	if s.options.Modules == "" {
		return lacking
	}
	file, err := s.options.Modules.OpenSound(hash)
	if err != nil && s.options.OwnModules != "" {
		file, err = s.options.OwnModules.OpenSound(hash)
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, shelf.ErrDamaged) {
		return lacking
	} else if err != nil {
		return s.diskError(err)
	}
	return s.sendFile(file, func(data []byte) error { return stream.Send(&harborv1.GetModuleResponse{Data: data}) })
}

func (s *service) PutModule(ctx context.Context, stream *connect.ClientStream[harborv1.PutModuleRequest]) (*harborv1.PutModuleResponse, error) {
	if !stream.Receive() && stream.Err() != nil {
		return nil, stream.Err()
	}
	if s.options.Modules == "" || s.node.Genesis().Ledger != chain.ProviderID {
		return nil, refuse(connect.CodeFailedPrecondition, "this node takes no modules; ask one of the provider's")
	}
	hash, err := api.ParseHash(stream.Msg().GetSha256())
	if err != nil {
		return nil, invalid("sha256", err)
	}
	if _, err := s.options.Modules.Read(hash); err == nil {
		return new(harborv1.PutModuleResponse), nil
	}
	limit, err := s.moduleSize(ctx, hash)
	if connect.CodeOf(err) == connect.CodeFailedPrecondition {
		// The sender's receipt can be a block ahead of this node.
		head, _ := s.node.Head()
		s.awaitHeightFor(ctx, head.Height+1, behindWait)
		limit, err = s.moduleSize(ctx, hash)
	}
	if err != nil {
		return nil, err
	}
	var code bytes.Buffer
	if _, err := receiveFile(ctx, s, stream, (*harborv1.PutModuleRequest).GetData, &code, limit); err != nil {
		return nil, err
	}
	if sha256.Sum256(code.Bytes()) != hash {
		return nil, refuse(connect.CodeInvalidArgument, "data: the file has another hash")
	}
	_, err = s.options.Modules.Put(code.Bytes())
	return new(harborv1.PutModuleResponse), s.diskError(err)
}

// moduleSize returns the size that a launch or a proposal gives a module, and deletes those that have lost their place.
func (s *service) moduleSize(ctx context.Context, hash chain.Hash) (int64, error) {
	var listed []provider.ModuleLedger
	listedAt := time.Now()
	err := s.withState(ctx, 0, s.workers, func(head *ledger.Head, version *state.Version) error {
		for request := new(provider.LedgersRequest); request != nil; {
			page, err := provider.ModulesQuery.Answer(s.roleView(head, version), *request)
			if err != nil {
				return err
			}
			listed, request = append(listed, page.Ledgers...), page.Next
		}
		return nil
	})
	if err != nil {
		return 0, err
	}
	places := waitingroom.PlaceModules(listed, s.node.Status().Validator)
	switch {
	case places.Has(hash):
		return places[hash].Bytes, s.diskError(s.options.Modules.SweepWaiting(listedAt, places.Has))
	case slices.ContainsFunc(listed, func(l provider.ModuleLedger) bool { module, _ := l.Module(); return module.Hash == hash }):
		return 0, refuse(connect.CodeResourceExhausted,
			"this node has no room for another module before it is approved; wait for other launches to end, or offer a larger deposit")
	}
	return 0, refuse(connect.CodeFailedPrecondition, "no launch or proposal names the module %v; send that first", hash)
}
