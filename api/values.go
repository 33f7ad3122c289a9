package api

import (
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// ErrTooManyValues is the refusal of Unmarshal.
var ErrTooManyValues = errors.New("the message has too many values")

// Unmarshal decodes a message that has at most so many values. It counts first, since two bytes can stand for
// a struct of hundreds. A field that holds a single number or text is free, since it takes no room of its own.
func Unmarshal(encoded []byte, message proto.Message, values int) error {
	if err := spendValues(encoded, message.ProtoReflect().Descriptor().Fields(), &values); err != nil {
		return err
	}
	return proto.UnmarshalOptions{DiscardUnknown: true}.Unmarshal(encoded, message)
}

// spendValues also refuses groups, which proto3 lacks, and which nest deep enough to cost megabytes of stack.
func spendValues(encoded []byte, known protoreflect.FieldDescriptors, left *int) error {
	for len(encoded) > 0 {
		number, kind, tagSize := protowire.ConsumeTag(encoded)
		switch {
		case tagSize < 0:
			return protowire.ParseError(tagSize)
		case kind == protowire.StartGroupType:
			return errors.New("the message holds a group, which proto3 does not have")
		}
		size := protowire.ConsumeFieldValue(number, kind, encoded[tagSize:])
		if size < 0 {
			return protowire.ParseError(size)
		}
		switch field := known.ByNumber(number); {
		case field == nil:
			*left--
		case field.Message() != nil && kind == protowire.BytesType:
			*left--
			inner, _ := protowire.ConsumeBytes(encoded[tagSize:])
			if err := spendValues(inner, field.Message().Fields(), left); err != nil {
				return err
			}
		case field.IsPacked():
			*left -= size
		case field.IsList():
			*left--
		}
		if *left < 0 {
			return ErrTooManyValues
		}
		encoded = encoded[tagSize+size:]
	}
	return nil
}
