package server

import (
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"harbor/api"
)

// maxRequestValues is a full batch and a request's few other fields. The codecs count before they
// decode, since 2 MiB can hold a million empty transactions, which would take 40 MiB as a message.
const maxRequestValues = api.MaxBatch + 16

var errTooManyValues = fmt.Errorf("the request has more transactions, ids or fields than the limit of %d", api.MaxBatch)

// codecsFor returns the options that install the codecs for a procedure.
func codecsFor(spec connect.Spec) (options []connect.HandlerOption) {
	for _, codec := range []connect.Codec{protoCodec{}, jsonCodec("json"), jsonCodec("json; charset=utf-8")} {
		if spec.StreamType == connect.StreamTypeUnary {
			codec = forPlainCalls{codec}
		}
		options = append(options, connect.WithCodec(codec))
	}
	return options
}

// Connect puts each answer's buffer in a pool, and takes one out only for a codec that can append. So
// a plain call's codec claims that it can, and drops what it is given, or the pool would fill with pages.
// A stream's must not: Connect would copy a small message into a large buffer, and wait with that.
type forPlainCalls struct{ connect.Codec }

func (c forPlainCalls) MarshalAppend(start []byte, value any) ([]byte, error) {
	encoded, err := c.Marshal(value)
	if len(start) > 0 {
		encoded = append(start, encoded...)
	}
	return encoded, err
}

type protoCodec struct{}

func (protoCodec) Name() string { return "proto" }

func (protoCodec) Marshal(value any) ([]byte, error) { return encode(value, proto.Marshal) }

func (protoCodec) Unmarshal(encoded []byte, value any) error {
	err := api.Unmarshal(encoded, value.(proto.Message), maxRequestValues)
	if errors.Is(err, api.ErrTooManyValues) {
		return errTooManyValues
	}
	return err
}

// jsonCodec differs from Connect's own for the sake of people with curl: fields have the schema's
// names, zeros are shown, and a misspelt field is refused rather than ignored.
type jsonCodec string

func (c jsonCodec) Name() string { return string(c) }

func (jsonCodec) Marshal(value any) ([]byte, error) {
	return encode(value, protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal)
}

func (jsonCodec) Unmarshal(text []byte, value any) error {
	switch {
	case len(text) == 0:
		return nil
	case countValues(text) > maxRequestValues:
		return errTooManyValues
	}
	return shortened(protojson.Unmarshal(text, value.(proto.Message)))
}

// countValues counts the innermost values of JSON, by the commas outside its strings.
func countValues(text []byte) int {
	count, quoted := 1, false
	for i := 0; i < len(text); i++ {
		switch {
		case text[i] == '\\':
			i++
		case text[i] == '"':
			quoted = !quoted
		case text[i] == ',' && !quoted:
			count++
		}
	}
	return count
}
