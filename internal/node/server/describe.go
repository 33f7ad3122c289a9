package server

import (
	"context"
	"encoding/json"

	"harbor/api/harborv1"
)

func (s *service) GetApplication(context.Context, *harborv1.GetApplicationRequest) (*harborv1.GetApplicationResponse, error) {
	description, err := s.description()
	return &harborv1.GetApplicationResponse{DescriptionJson: string(description)}, err
}

func (s *service) describe() ([]byte, error) {
	return json.Marshal(s.node.Rules().Application.Describe())
}
