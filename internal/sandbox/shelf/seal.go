package shelf

import (
	"encoding/json"
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"harbor/chain"
	"harbor/internal/sandbox/rewrite"
)

// A seal is written beside a module's machine code, once the module has passed. It has a checksum because wazero's own
// leaves out the table of functions, where a damaged byte makes it jump into the middle of one.
type seal struct {
	Label
	Checksum uint32 `json:"checksum"`
	Rewriter int    `json:"rewriter"`
}

func (s Shelf) sealPath(hash chain.Hash) string {
	return filepath.Join(s.compiledPath(hash), "seal.json")
}

func (s Shelf) seal(hash chain.Hash, label Label) error {
	checksum, err := s.checksum(hash)
	if err != nil {
		return err
	}
	text, err := json.Marshal(seal{label, checksum, rewrite.Version})
	return errors.Join(err, os.WriteFile(s.sealPath(hash), text, 0o600))
}

// unseal returns a module's label, if its machine code is as it was sealed.
func (s Shelf) unseal(hash chain.Hash) (Label, error) {
	text, err := os.ReadFile(s.sealPath(hash))
	if err != nil {
		return Label{}, err
	}
	var sealed seal
	checksum, err := s.checksum(hash)
	err = errors.Join(err, json.Unmarshal(text, &sealed))
	if err == nil && (checksum != sealed.Checksum || sealed.Rewriter != rewrite.Version) {
		err = errors.New("the machine code is damaged, or of another release")
	}
	return sealed.Label, err
}

func (s Shelf) checksum(hash chain.Hash) (uint32, error) {
	folder, sum := os.DirFS(s.compiledPath(hash)), crc32.NewIEEE()
	// wazero keeps its files in a folder for each of its versions.
	names, _ := fs.Glob(folder, "*/*")
	for _, name := range names {
		file, err := folder.Open(name)
		if err != nil {
			return 0, err
		}
		_, err = io.Copy(sum, file)
		if err := errors.Join(err, file.Close()); err != nil {
			return 0, err
		}
	}
	return sum.Sum32(), nil
}
