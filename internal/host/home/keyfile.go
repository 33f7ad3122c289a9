package home

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"

	"filippo.io/age"
	"filippo.io/age/armor"
	"github.com/google/renameio/v2"

	"harbor/chain"
	"harbor/internal/storage/disk"
)

const (
	// PassphraseVariable is the environment variable that holds the passphrase of encrypted keys.
	PassphraseVariable = "HARBOR_PASSPHRASE"
	// MaxKeyFileBytes has room for an encrypted key, and for white space around it.
	MaxKeyFileBytes = 4 << 10

	publicKeyLabel = "public key: "
	// maxWorkFactor keeps a file from asking for over 1 GiB. Ours ask for age's default, which is 18.
	maxWorkFactor = 20
)

// A KeyFile is a key as it is stored. A plain one is an Ed25519 seed in 64 hexadecimal digits. An
// encrypted one is a line with the public key, so that naming an account needs no passphrase, and
// then a plain one in age's armored format.
type KeyFile struct {
	Public chain.PublicKey
	// A file has either plain or sealed.
	plain  chain.PrivateKey
	sealed []byte
}

// NewKeyFile encrypts a key, unless the passphrase is empty.
func NewKeyFile(key chain.PrivateKey, passphrase string) (KeyFile, error) {
	file := plainKeyFile(key)
	if passphrase == "" {
		return file, nil
	}
	recipient, err := age.NewScryptRecipient(passphrase)
	if err != nil {
		return KeyFile{}, err
	}
	var sealed bytes.Buffer
	armored := armor.NewWriter(&sealed)
	secret, err := age.Encrypt(armored, recipient)
	if err != nil {
		return KeyFile{}, err
	}
	_, err = secret.Write(file.text())
	err = errors.Join(err, secret.Close(), armored.Close())
	return KeyFile{Public: file.Public, sealed: bytes.TrimSpace(sealed.Bytes())}, err
}

func plainKeyFile(key chain.PrivateKey) KeyFile { return KeyFile{Public: key.Public(), plain: key} }

// Encrypted reports whether Open needs a passphrase.
func (f KeyFile) Encrypted() bool { return f.sealed != nil }

// Open returns the private key. A plain file ignores the passphrase.
func (f KeyFile) Open(passphrase string) (key chain.PrivateKey, _ error) {
	if !f.Encrypted() {
		return f.plain, nil
	}
	if passphrase == "" {
		return key, fmt.Errorf("it is encrypted; put its passphrase in %s", PassphraseVariable)
	}
	identity, err := age.NewScryptIdentity(passphrase)
	if err != nil {
		return key, err
	}
	identity.SetMaxWorkFactor(maxWorkFactor)
	secret, err := age.Decrypt(armor.NewReader(bytes.NewReader(f.sealed)), identity)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return key, errors.New("the passphrase is wrong; try again with the one that the key was encrypted with")
	}
	var text []byte
	if err == nil {
		text, err = io.ReadAll(secret)
	}
	if err == nil {
		key, err = ParseKey(text)
	}
	if err == nil && key.Public() != f.Public {
		err = errors.New("its first line names another key")
	}
	if err != nil {
		return chain.PrivateKey{}, fmt.Errorf("its file is damaged (%w); restore it from a backup", err)
	}
	return key, nil
}

func (f KeyFile) text() []byte {
	if f.Encrypted() {
		return fmt.Appendf(nil, "%s%v\n%s\n", publicKeyLabel, f.Public, f.sealed)
	}
	return fmt.Appendf(nil, "%x\n", f.plain.Seed())
}

// ParseKeyFile reads a key file of either kind.
func ParseKeyFile(text []byte) (file KeyFile, _ error) {
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF")))
	rest, encrypted := bytes.CutPrefix(text, []byte(publicKeyLabel))
	if !encrypted {
		key, err := ParseKey(text)
		if err != nil {
			return file, err
		}
		return plainKeyFile(key), nil
	}
	public, sealed, _ := bytes.Cut(rest, []byte("\n"))
	file.sealed = bytes.TrimSpace(sealed)
	whole := bytes.HasPrefix(file.sealed, []byte(armor.Header)) && bytes.HasSuffix(file.sealed, []byte(armor.Footer))
	if !whole || file.Public.UnmarshalText(bytes.TrimSpace(public)) != nil {
		return KeyFile{}, errors.New("a part of the encrypted key is missing")
	}
	return file, nil
}

// ParseKey reads the content of a plain key file.
func ParseKey(text []byte) (chain.PrivateKey, error) {
	seed, err := hex.AppendDecode(nil, bytes.TrimSpace(text))
	if err != nil || len(seed) != 32 {
		// The text may be most of a secret, so the error does not repeat any of it.
		return chain.PrivateKey{}, errors.New("a private key is 64 hexadecimal digits")
	}
	return chain.KeyFromSeed([32]byte(seed)), nil
}

// ErrDamagedKey means that a key's file can be read, and holds no key.
var ErrDamagedKey = errors.New("is damaged")

// keepPrivate refuses a key that other users can read. It takes back what only the file's group was given, since
// Kubernetes gives that to a whole volume at each mount, where no operator can step in.
func keepPrivate(path string) error {
	info, err := os.Stat(path)
	if err != nil || info.Mode()&0o077 == 0 {
		return err
	}
	if info.Mode()&0o007 == 0 && os.Chmod(path, info.Mode()&0o700) == nil {
		// Some file systems take a mode without keeping it.
		if info, err := os.Stat(path); err == nil && info.Mode()&0o077 == 0 {
			slog.Warn("a key was open to its file's group, and is now private again", "path", path)
			return nil
		}
	}
	return fmt.Errorf("other users can read the key %s; run `chmod 600` on it", path)
}

func readKeyFile(path string) (KeyFile, error) {
	if err := keepPrivate(path); err != nil {
		return KeyFile{}, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return KeyFile{}, err
	}
	file, err := ParseKeyFile(text)
	if err != nil {
		return file, fmt.Errorf("%s %w (%w); restore it from a backup", path, ErrDamagedKey, err)
	}
	return file, nil
}

// create makes a file that only its owner can read. If any other is there, the error is fs.ErrExist. That
// goes for the same key in another form too, since that file may be damaged or its passphrase lost.
func (f KeyFile) create(path string) error {
	if old, err := readKeyFile(path); err == nil && bytes.Equal(old.text(), f.text()) {
		return nil
	}
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	draft, err := os.CreateTemp(folder, ".new-*")
	if err != nil {
		return err
	}
	_, err = draft.Write(f.text())
	if err = errors.Join(err, draft.Sync(), draft.Close()); err == nil {
		// Unlike a rename, a link fails if the name is taken, even in a race.
		err = os.Link(draft.Name(), path)
	}
	if err = errors.Join(err, os.Remove(draft.Name())); err != nil {
		return err
	}
	return disk.SyncDir(folder)
}

// replace follows a symbolic link, or the old form of the key would stay where that points.
func (f KeyFile) replace(path string) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	folder := filepath.Dir(path)
	if err := renameio.WriteFile(path, f.text(), 0o600, renameio.WithStaticPermissions(0o600), renameio.WithTempDir(folder)); err != nil {
		return err
	}
	return disk.SyncDir(folder)
}

// ReadKey reads a signing key, which is never encrypted, since its node must start unattended.
func ReadKey(path string) (chain.PrivateKey, error) {
	file, err := readKeyFile(path)
	if file.Encrypted() {
		err = fmt.Errorf("%s is encrypted, which a signing key cannot be; restore the plain file", path)
	}
	return file.plain, err
}

// WriteKey creates a signing key's file. If the file holds another key, the error is fs.ErrExist.
func WriteKey(path string, key chain.PrivateKey) error { return plainKeyFile(key).create(path) }
