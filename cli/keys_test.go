package cli

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/host/home"
)

func TestAKeyMadeWithAPassphraseIsNamedWithoutItAndOpensOnlyWithIt(t *testing.T) {
	h, other := home.Home(t.TempDir()), home.Home(t.TempDir())
	t.Setenv(home.PassphraseVariable, "correct horse")
	var made keyEntry
	require.NoError(t, json.Unmarshal([]byte(mustRunOffline(t, h, "keys new vault")), &made))
	require.True(t, made.Encrypted)
	text, err := os.ReadFile(made.File)
	require.NoError(t, err)
	saved := "\uFEFF" + strings.ReplaceAll(string(text), "\n", "\r\n")
	imported, failure := runOffline(t, other, saved, "keys import copy")
	require.Empty(t, failure, "a file that went through a Windows editor")
	require.Contains(t, imported, made.Address.String())
	require.Contains(t, imported, `"encrypted":true`)

	stranger := strings.Repeat("1", 64)
	_, failure = runOffline(t, other, strings.Replace(string(text), made.PublicKey.String(), stranger, 1), "keys import forged")
	require.Contains(t, failure, "names another key")
	_, failure = runOffline(t, other, string(text[:len(text)/2]), "keys import half")
	require.Contains(t, failure, "missing")

	t.Setenv(home.PassphraseVariable, "battery staple")
	_, err = h.Key("vault")
	require.ErrorContains(t, err, "the passphrase is wrong")
	t.Setenv(home.PassphraseVariable, "")
	_, err = h.Key("vault")
	require.ErrorContains(t, err, home.PassphraseVariable)
	require.Contains(t, mustRunOffline(t, h, "keys list"), made.Address.String())
	name, err := h.KeyName(made.Address)
	require.NoError(t, err)
	require.Equal(t, "vault", name)
}

func TestAnOperatorsPlainKeyIsEncryptedInPlace(t *testing.T) {
	h := home.Home(t.TempDir())
	t.Setenv(home.PassphraseVariable, "")
	mustRunOffline(t, h, "validator init north --address north.test:26000")
	plain, err := os.ReadFile(h.KeyPath("north"))
	require.NoError(t, err)
	before, err := h.Key("north")
	require.NoError(t, err)
	_, failure := runOffline(t, h, "", "keys encrypt north")
	require.Contains(t, failure, "a passphrase is needed")

	t.Setenv(home.PassphraseVariable, "correct horse")
	require.Contains(t, mustRunOffline(t, h, "keys encrypt north"), `"encrypted":true`)
	sealed, err := os.ReadFile(h.KeyPath("north"))
	require.NoError(t, err)
	require.NotContains(t, string(sealed), strings.TrimSpace(string(plain)))
	after, err := h.Key("north")
	require.NoError(t, err)
	require.Equal(t, before.Seed(), after.Seed())
}

func TestATildeInAFlagOrTheEnvironmentIsTheUsersFolder(t *testing.T) {
	user := t.TempDir()
	t.Setenv("HOME", user)
	t.Chdir(t.TempDir())
	mustRunOffline(t, "~/x", "validator init north --address north.test:26000 --out=~/north.json")
	require.FileExists(t, filepath.Join(user, "x", "validator.toml"))
	require.FileExists(t, filepath.Join(user, "north.json"))
	t.Setenv(home.Variable, "~/x")
	require.Contains(t, mustRunOffline(t, "", "keys list"), "north")
	_, failure := runOffline(t, "~nobody/x", "", "keys new dave")
	require.Contains(t, failure, "write the path in full")
	require.NoDirExists(t, "~")
}
