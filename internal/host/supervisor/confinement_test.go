package supervisor

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbor/chain"
	"harbor/internal/host/child"
	"harbor/internal/host/confine"
	"harbor/internal/host/home"
)

// runConfined runs a script as a validator's confined node. It returns the log, which began with one line, and the last number that the script sent.
func runConfined(t *testing.T, h home.Home, reads []string, script string) (log string, sent int) {
	if err := confine.Check(); err != nil {
		t.Skip(err)
	}
	output, err := os.Create(filepath.Join(t.TempDir(), "log"))
	require.NoError(t, err)
	_, err = output.WriteString("earlier\n")
	require.NoError(t, err)
	command := child.Command{Program: "/bin/sh", Args: []string{"-c", script}, Env: os.Environ(), Output: output}
	config := &Config{Data: DefaultData, Confinement: Confinement{ConfinedReads: reads}}
	require.NoError(t, config.confineNode(h, &command, &chain.Genesis{}, h.Path(DefaultData, "1-bazaar")))
	process, err := child.Start(command, func(n int) { sent = n })
	require.NoError(t, err)
	<-process.Done()
	text, err := os.ReadFile(output.Name())
	require.NoError(t, err)
	require.NoError(t, output.Close())
	return string(text), sent
}

func TestConfinedReadsAboveTheHomeOpenNoKey(t *testing.T) {
	folder := t.TempDir()
	t.Chdir(folder)
	h := home.Home(filepath.Join(folder, "home"))
	require.NoError(t, home.WriteFile(h.Path("signing", "1.key"), []byte("key\n")))
	require.NoError(t, home.WriteFile(filepath.Join(folder, "table"), []byte("table\n")))
	for _, reads := range [][]string{{folder}, {folder + "/"}, {"/"}, {"."}, {"table", string(h), h.Path("signing")}} {
		log, _ := runConfined(t, h, reads, "cat table home/signing/1.key 2>/dev/null")
		require.Equal(t, "earlier\ntable\n", log, reads)
	}
}

func TestConfinedReadsOpenTheOperatorsOwnFolderInTheHome(t *testing.T) {
	h := home.Home(t.TempDir())
	t.Chdir(string(h))
	for _, folder := range []string{"programs/bin", "unnamed", "vault", "signed/1", "data/1"} {
		require.NoError(t, home.WriteFile(h.Path(folder, "file"), []byte(folder+"\n")))
	}
	require.NoError(t, os.Symlink("vault", h.Path("keys")))
	for _, reads := range [][]string{{h.Path("programs")}, {"programs/bin"}, {"/", ".", "programs", "vault", "keys", "signed/1", "data", "data/1"}} {
		log, _ := runConfined(t, h, reads, "cat programs/bin/file unnamed/file vault/file signed/1/file data/1/file 2>/dev/null")
		require.Equal(t, "earlier\nprograms/bin\n", log, reads)
	}
}

func TestAConfinedNodeReachesTheLogOnlyThroughAPipe(t *testing.T) {
	log, _ := runConfined(t, home.Home(t.TempDir()), nil, "test -p /proc/self/fd/1 && test -p /proc/self/fd/2 && printf piped >&2")
	require.Equal(t, "earlier\npiped", log)
}

func TestWhatAConfinedNodeStartedEndsWithIt(t *testing.T) {
	_, left := runConfined(t, home.Home(t.TempDir()), nil, "setsid sleep 100 </dev/null & echo $! >&0")
	require.NotZero(t, left)
	require.Eventually(t, func() bool {
		status, err := os.ReadFile("/proc/" + strconv.Itoa(left) + "/status")
		return err != nil || strings.Contains(string(status), "zombie")
	}, time.Minute, 10*time.Millisecond)
}

func TestAConfinedNodeStartsWithAnEmptyTemporaryFolder(t *testing.T) {
	h := home.Home(t.TempDir())
	for range 2 {
		log, _ := runConfined(t, h, nil, `mkdir "${TMPDIR:?}/left" && echo made`)
		require.Equal(t, "earlier\nmade\n", log)
	}
}
