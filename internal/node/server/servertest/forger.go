package servertest

import (
	"encoding/binary"
	"net/http"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"harbor/api/harborv1"
)

// A forger rewrites the messages of an answer in Connect's binary protocol. A stream flushes after
// each, which has a byte of flags and four of length before it.
type forger struct {
	http.ResponseWriter
	answer   protoreflect.MessageType
	isStream bool
	change   func(proto.Message)
	held     []byte
	finished bool
}

const envelopeBytes = 5

func newForger(w http.ResponseWriter, r *http.Request, change func(proto.Message)) *forger {
	method := harborv1.File_harbor_v1_ledger_proto.Services().Get(0).Methods().ByName(protoreflect.Name(path.Base(r.URL.Path)))
	answer, _ := protoregistry.GlobalTypes.FindMessageByName(method.Output().FullName())
	return &forger{ResponseWriter: w, answer: answer, change: change, isStream: strings.Contains(r.Header.Get("Content-Type"), "connect+")}
}

func (f *forger) Unwrap() http.ResponseWriter { return f.ResponseWriter }

func (f *forger) Write(data []byte) (int, error) {
	f.held = append(f.held, data...)
	return len(data), nil
}

func (f *forger) Flush() {
	f.finish()
	f.ResponseWriter.(http.Flusher).Flush()
}

func (f *forger) finish() {
	if f.finished {
		return
	}
	f.finished = !f.isStream
	out := f.held
	switch {
	case !f.isStream && f.Header().Get("Content-Type") == "application/proto":
		out = f.forge(out)
	case f.isStream && len(out) >= envelopeBytes && out[0] == 0:
		forged := f.forge(out[envelopeBytes:])
		out = append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(forged))), forged...)
	}
	f.Header().Del("Content-Length")
	f.held = nil
	// The client may have hung up on the lie.
	_, _ = f.ResponseWriter.Write(out)
}

func (f *forger) forge(encoded []byte) []byte {
	message := f.answer.New().Interface()
	if err := proto.Unmarshal(encoded, message); err != nil {
		panic(err)
	}
	f.change(message)
	forged, err := proto.Marshal(message)
	if err != nil {
		panic(err)
	}
	return forged
}
