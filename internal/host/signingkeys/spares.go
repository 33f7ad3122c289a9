package signingkeys

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"harbor/chain"
	"harbor/internal/host/home"
)

// Spares do for a remote signer what a Guard does for a supervisor: they write back the file of a key that is held in memory.
type Spares struct {
	Home       home.Home
	Passphrase string

	kept []spare
}

// A spare has the bytes that were last found sound in its place, since to open an encrypted key at each check would take a second.
type spare struct {
	key  chain.PrivateKey
	path string
	text []byte
	// beside is the key's own file while text is that of another key.
	beside *spare
}

// Hold finds the files of the keys that the signer now holds, and lets go of any other.
func (s *Spares) Hold(keys []chain.PrivateKey) error {
	held := Public(keys)
	s.kept = slices.DeleteFunc(s.kept, func(each spare) bool { return !slices.Contains(held, each.key.Public()) })
	numbers, err := numbersIn(Folder(s.Home))
	for _, number := range slices.Backward(numbers) {
		path := Path(s.Home, number)
		text, _ := os.ReadFile(path) // A key that is held has just been read.
		file, _ := home.ParseKeyFile(text)
		isKept := slices.ContainsFunc(s.kept, func(each spare) bool { return each.key.Public() == file.Public })
		if i := slices.Index(held, file.Public); i >= 0 && !isKept {
			s.kept = append(s.kept, spare{key: keys[i], path: path, text: text})
		}
	}
	return err
}

// Mend writes back each file that is missing or damaged, and returns their paths. A key that is spent stays destroyed.
// One whose place the operator has given to another key is written beside that.
func (s *Spares) Mend(isSpent func(chain.PublicKey) bool) (mended []string, failure error) {
	var kept []spare
	for _, each := range s.kept {
		if !s.isStored(&each) {
			if isSpent(each.key.Public()) {
				continue
			}
			path, err := s.writeBack(&each)
			if failure = errors.Join(failure, err); err == nil {
				mended = append(mended, path)
			}
		}
		kept = append(kept, each)
	}
	s.kept = kept
	return mended, failure
}

func (s *Spares) isStored(held *spare) bool {
	text, _ := os.ReadFile(held.path) // A file that cannot be read holds no key.
	if len(text) > 0 && bytes.Equal(text, held.text) {
		return held.beside == nil || s.isStored(held.beside)
	}
	file, err := home.ParseKeyFile(text)
	if err != nil || file.Public != held.key.Public() {
		return false
	}
	if _, err := file.Open(s.Passphrase); err != nil {
		return false
	}
	held.text, held.beside = text, nil
	return true
}

func (s *Spares) writeBack(held *spare) (path string, _ error) {
	if _, err := os.Stat(s.Home.Path("signed")); errors.Is(err, fs.ErrNotExist) {
		return "", fmt.Errorf("%s is gone, and its home seems to be being deleted", held.path)
	}
	path = held.path
	if text, _ := os.ReadFile(path); s.isAnotherKey(text, held.key) {
		path = fmt.Sprintf("%s%s%.8s", path, replacedMark, held.key.Public().String())
		held.text, held.beside = text, &spare{key: held.key, path: path}
		if s.isStored(held.beside) {
			return path, nil
		}
	}
	if err := home.SetAside(path); err != nil {
		return "", err
	}
	return path, home.WriteSealedKey(path, held.key, s.Passphrase)
}

const replacedMark = ".replaced-"

// IsReplaced reports whether Mend wrote a file beside another key, where no start reads it.
func IsReplaced(path string) bool { return strings.HasPrefix(filepath.Ext(path), replacedMark) }

// isAnotherKey tells an operator's key from damage. One changed digit also makes a plain key's file that of another key,
// but two keys that were drawn apart never share half of their bytes.
func (s *Spares) isAnotherKey(text []byte, held chain.PrivateKey) bool {
	file, err := home.ParseKeyFile(text)
	if err != nil {
		return false
	}
	other, err := file.Open(s.Passphrase)
	if err != nil {
		return false
	}
	seed, shared := held.Seed(), 0
	for i, b := range other.Seed() {
		if b == seed[i] {
			shared++
		}
	}
	return shared < len(seed)/2
}
