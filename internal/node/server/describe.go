package server

import (
	"context"
	"encoding/hex"
	"encoding/json"

	"harbor/api/harborv1"
	"harbor/chain"
)

func (s *service) GetApplication(context.Context, *harborv1.GetApplicationRequest) (*harborv1.GetApplicationResponse, error) {
	return s.description()
}

// describe runs once, and signs nothing that a caller has chosen.
func (s *service) describe() (*harborv1.GetApplicationResponse, error) {
	text, err := json.Marshal(s.node.Rules().Application.Describe())
	if err != nil {
		return nil, err
	}
	response := &harborv1.GetApplicationResponse{DescriptionJson: string(text)}
	digest := chain.DescriptionDigest(s.node.Genesis().Domain, response.DescriptionJson)
	for _, key := range s.options.Keys {
		signature := key.Sign(digest)
		response.Endorsements = append(response.Endorsements, &harborv1.Endorsement{Key: key.Public().String(), Signature: hex.EncodeToString(signature[:])})
	}
	return response, nil
}
