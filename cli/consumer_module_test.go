package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"harbor/app"
	"harbor/apps/payments"
	"harbor/internal/host/console"
)

func TestALaunchReadsItsSettingsAsEditorsSaveThem(t *testing.T) {
	w := newWorld(t)
	w.json("keys new dave")
	type settings struct {
		Least uint64 `json:"least"`
	}
	launch := func(flag string) (given settings, failure string) {
		game := &app.Application{
			Name: "game", Version: 1, Operations: []app.AnyOperation{payments.Pay},
			Init: app.WithSettings(func(_ *app.Context, s settings) error { given = s; return nil }),
		}
		var out, stderr strings.Builder
		p := newProgram(&console.Console{Out: &out, Err: &stderr}, []*app.Application{game})
		const line = "consumer launch game --app game --from dave --fund dave=5 --sign-only --max-fee 0 --json"
		p.Run(t.Context(), p.root(), append(strings.Fields(line), "--home", string(w.home), "--init", flag))
		return given, stderr.String()
	}
	file := func(text string) string {
		path := filepath.Join(t.TempDir(), "settings.json")
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		return "@" + path
	}

	const text = "{\r\n  \"least\": 10\r\n}\r\n"
	wide, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, flag := range []string{text, file(text), file("\ufeff" + text), file(wide)} {
		given, failure := launch(flag)
		assert.Empty(t, failure)
		assert.EqualValues(t, 10, given.Least)
	}
	for flag, cause := range map[string]string{
		file(""):                   "settings.json is empty",
		file("\r\n"):               "settings.json is empty",
		file("{\n\"least\": 10,}"): "settings.json is not JSON",
		`{"least":10,"least":1}`:   `"least" appears twice`,
		"settings.json":            "write @ before its name",
	} {
		_, failure := launch(flag)
		assert.Contains(t, failure, cause)
	}
}
