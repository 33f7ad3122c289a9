package server

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"strings"
	"time"

	"connectrpc.com/connect"

	"harbor/api"
	"harbor/api/harborv1"
	"harbor/app"
	"harbor/chain"
	"harbor/internal/crosschain/consumer"
	"harbor/internal/ledger"
	"harbor/internal/node/queryprocess"
	"harbor/internal/storage/state"
)

func (s *service) Query(ctx context.Context, request *harborv1.QueryRequest) (*harborv1.QueryResponse, error) {
	application := s.application()
	query := application.Query(request.Name)
	if query == nil {
		// The query may come with an upgrade that this node has yet to reach.
		if head, _ := s.node.Head(); head.Height < request.MinHeight {
			return nil, checkHeight(head, request.MinHeight)
		}
		names := []string{app.Balance.Name(), app.Supply.Name()}
		for _, known := range application.Queries {
			names = append(names, known.Name())
		}
		return nil, refuse(connect.CodeNotFound, "application %s has no query %.40q; it has %s", application.Name, request.Name, strings.Join(names, ", "))
	}
	if len(request.RequestJson) > api.MaxQueryBytes {
		return nil, refuse(connect.CodeInvalidArgument, "request_json has %d bytes, over the limit of %d", len(request.RequestJson), api.MaxQueryBytes)
	}
	isConsumersOwn, slots := s.node.Genesis().Ledger != chain.ProviderID && !app.IsCommon(query), s.workers
	if isConsumersOwn {
		slots = s.workersOf(query.Name())
	}
	response := new(harborv1.QueryResponse)
	// Before the first block there is no header to prove anything under.
	return response, s.withStateEvenIfUndone(ctx, request.TakesUndone, max(request.MinHeight, 1), slots, func(head *ledger.Head, version *state.Version) error {
		if s.node.Rules().After(head).Application != application {
			return refuse(connect.CodeUnavailable, "the ledger's application was upgraded while the query waited; ask again")
		}
		var reader app.Reader = version
		if request.Prove {
			recorder := version.Record()
			defer func() { response.Proof = recorder.Proof() }()
			reader = recorder
		}
		response.Height, response.TimeMs = head.Height, uint64(head.Time)
		moment := head.Moment()
		// Reading the rules, the terms and the module's tenure puts them in the proof, where the client finds them.
		moment.Rules = app.RulesOf(reader)
		// The lease comes with the terms.
		if head.Domain.Ledger != chain.ProviderID {
			consumer.TermsOf(reader, moment.Rules)
			ledger.TenureOf(reader, moment.Rules)
			if query.Name() == app.Supply.Name() {
				consumer.StatePriceOf(reader, moment.Rules)
			}
			response.LeaseEndMs, response.NodeTimeMs = uint64(head.LeaseEnd), uint64(chain.TimeOf(time.Now()))
			response.LeastWaitMs = uint64(consumer.LeastWaitOf(reader, moment.Rules))
		}
		if err := s.answer(application, query, request, reader, moment, response); err != nil {
			return err
		}
		if isConsumersOwn && head.Module == (chain.Hash{}) || app.IsCommon(query) {
			if err := s.checkReadsAlike(application, query, request, head, version, response); err != nil {
				return err
			}
		}
		if !request.Prove || request.KnownHeight == head.Height {
			return nil
		}
		header, err := s.header(head.Height)
		if err == nil {
			response.Block = api.CertifiedHeader(header)
		}
		return err
	})
}

// checkReadsAlike withholds a proof that the caller might misread, and then call verified. A native program from before
// release 0.5.0 runs its query as under version 5 of the rules, and may count quick blocks in the height.
func (s *service) checkReadsAlike(application *app.Application, query app.AnyQuery, request *harborv1.QueryRequest, head *ledger.Head, reader app.Reader, right *harborv1.QueryResponse) error {
	moment, misread := head.Moment(), new(harborv1.QueryResponse)
	if !request.Prove || request.CountsTurns || moment.Height == head.Height && head.Rules < chain.GuardedRules {
		return nil
	}
	moment.Height, moment.Rules = head.Height, min(head.Rules, chain.ProvenRules)
	if err := s.answer(application, query, request, reader, moment, misread); err != nil {
		return err
	}
	if misread.Failure == right.Failure && (misread.AnswerJson == right.AnswerJson || app.IsCommon(query) && onlyGainsFields(misread.AnswerJson, right.AnswerJson)) {
		return nil
	}
	return refuse(connect.CodeFailedPrecondition, "query %q depends on version 6 of the rules, or on the height, which leaves out quick blocks; build your program with Harbor 0.5.0 or later, or set counts_turns", query.Name())
}

// onlyGainsFields reports whether two answers are objects, and the second has every field of the first.
func onlyGainsFields(older, newer string) bool {
	var before, after map[string]json.RawMessage
	if errors.Join(json.Unmarshal([]byte(older), &before), json.Unmarshal([]byte(newer), &after)) != nil {
		return false
	}
	maps.DeleteFunc(before, func(field string, value json.RawMessage) bool { return bytes.Equal(value, after[field]) })
	return len(before) == 0
}

// workersOf returns a query's share of the applicationWorkers.
func (s *service) workersOf(query string) workers {
	share, found := s.shares.Load(query)
	if !found {
		share, _ = s.shares.LoadOrStore(query, s.applicationWorkers.atMost(maxWorkers))
	}
	return share.(workers)
}

// answer runs a query, and puts its answer or its failure in the response.
func (s *service) answer(application *app.Application, query app.AnyQuery, request *harborv1.QueryRequest, reader app.Reader, moment app.Moment, response *harborv1.QueryResponse) error {
	var answer []byte
	var failure error
	text := []byte(request.RequestJson)
	if err := s.runaways.run(query.Name(), reader, func(lent app.Reader) {
		failure = s.node.Rules().Watch.Query(query.Name(), lent, func(watched app.Reader) (err error) {
			answer, err = s.queries.Answer(application, query, watched, moment, text)
			return err
		})
	}); err != nil {
		return err
	}
	switch {
	case errors.Is(failure, queryprocess.ErrCrashed):
		// With a proof, the client would run the query too.
		return refuse(connect.CodeFailedPrecondition, "query %q crashes on this request, as a recursion without end does; tell the application's builder", query.Name())
	case errors.Is(failure, queryprocess.ErrUnavailable):
		return connect.NewError(connect.CodeUnavailable, failure)
	}
	if response.AnswerJson = validText(string(answer)); failure != nil {
		response.Failure, response.Detail = app.FailureCode(failure), validText(failure.Error())
	}
	return nil
}

// validText is for text that an application wrote or that quotes a user. A message with a string
// that is not UTF-8 could not be sent at all.
func validText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }
