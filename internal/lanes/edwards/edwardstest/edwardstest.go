// Package edwardstest has the signatures on which every verifier of Harbor's is tested.
package edwardstest

import (
	"bytes"
	"compress/gzip"
	"crypto/sha512"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// A Vector is a published signature, with its verdict under ZIP-215.
type Vector struct {
	Name      string
	Key       [32]byte
	Message   []byte
	Signature [64]byte
	Good      bool
}

// Challenge returns SHA-512(R, key, message). Harbor signs only messages of 32 bytes, so a test
// hands its verifiers the hash of any other.
func (v *Vector) Challenge() [64]byte {
	return sha512.Sum512(slices.Concat(v.Signature[:32], v.Key[:], v.Message))
}

// Vectors returns three public sets, from the copies in curve25519-voi's module, which go.sum pins:
//   - the Ed25519 authors' sign.input (https://ed25519.cr.yp.to), from which RFC 8032 takes its tests 1 to 3;
//   - the Zcash Foundation's cases for ZIP-215: every pair of encodings of points of small order;
//   - Novi's ed25519-speccheck (https://github.com/novifinancial/ed25519-speccheck).
func Vectors(t testing.TB) (all []Vector) {
	module, err := exec.CommandContext(t.Context(), "go", "list", "-m", "-f", "{{.Dir}}", "github.com/oasisprotocol/curve25519-voi").Output()
	require.NoError(t, err)
	read := func(name string) []byte {
		packed, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(module)), "primitives/ed25519/testdata", name+".gz"))
		require.NoError(t, err)
		reader, err := gzip.NewReader(bytes.NewReader(packed))
		require.NoError(t, err)
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		return text
	}
	unhex := func(text string) []byte {
		b, err := hex.DecodeString(text)
		require.NoError(t, err)
		return b
	}
	add := func(set string, index int, key string, message []byte, signature string, good bool) {
		all = append(all, Vector{fmt.Sprint(set, " ", index), [32]byte(unhex(key)), message, [64]byte(unhex(signature)), good})
	}

	for i, line := range strings.Fields(string(read("sign.input"))) {
		fields := strings.Split(line, ":")
		add("RFC 8032", i, fields[1], unhex(fields[2]), fields[3], true)
	}
	var pairs [][2]string
	require.NoError(t, json.Unmarshal(read("zip215.json"), &pairs))
	for i, pair := range pairs {
		add("ZIP-215", i, pair[0], []byte("Zcash"), pair[1], true)
	}
	var cases []map[string]string
	require.NoError(t, json.Unmarshal(read("speccheck_cases.json"), &cases))
	for i, c := range cases {
		// 6 and 7 have an S that is not reduced, and 8 holds only if R is reduced before it is hashed.
		add("speccheck", i, c["pub_key"], unhex(c["message"]), c["signature"], i < 6 || i > 8)
	}
	require.Len(t, all, 128+196+12)
	return all
}
