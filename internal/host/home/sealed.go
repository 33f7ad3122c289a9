package home

import "harbor/chain"

// ReadKeyFile reads a remote signer's key, which may be encrypted.
func ReadKeyFile(path string) (KeyFile, error) { return readKeyFile(path) }

// WriteSealedKey is WriteKey, but encrypts the key unless the passphrase is empty.
func WriteSealedKey(path string, key chain.PrivateKey, passphrase string) error {
	file, err := NewKeyFile(key, passphrase)
	if err != nil {
		return err
	}
	return file.create(path)
}
