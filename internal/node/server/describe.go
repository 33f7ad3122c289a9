package server

import (
	"context"
	"encoding/hex"
	"errors"
	"time"

	"connectrpc.com/connect"

	"harbor/api/harborv1"
	"harbor/app"
	"harbor/internal/node/queryprocess"
)

// A description is kept until the ledger moves to another module.
type description struct {
	of       *app.Application
	response *harborv1.GetApplicationResponse
}

func (s *service) GetApplication(ctx context.Context, _ *harborv1.GetApplicationRequest) (*harborv1.GetApplicationResponse, error) {
	if kept := s.description.Load(); kept == nil || kept.of != s.application() {
		if err := s.show(ctx, queryLimit, s.describe); err != nil {
			return nil, err
		}
	}
	return s.description.Load().response, nil
}

// describe runs until it has succeeded, and signs nothing that a caller has chosen.
func (s *service) describe(deadline time.Time) error {
	application := s.application()
	text, err := s.marshalers.Description(application, deadline)
	switch {
	case errors.Is(err, queryprocess.ErrCrashed):
		return refuse(connect.CodeFailedPrecondition, "a marshaler crashes when the application is described, as a recursion without end does; tell its builder")
	case err != nil:
		return connect.NewError(connect.CodeUnavailable, err)
	}
	response := &harborv1.GetApplicationResponse{DescriptionJson: string(text)}
	if s.options.Endorse != nil {
		endorsements, err := s.options.Endorse(response.DescriptionJson)
		if err != nil {
			return connect.NewError(connect.CodeUnavailable, err)
		}
		for _, each := range endorsements {
			response.Endorsements = append(response.Endorsements, &harborv1.Endorsement{Key: each.Key.String(), Signature: hex.EncodeToString(each.Signature[:])})
		}
	}
	s.description.Store(&description{application, response})
	return nil
}
