package usertest

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/chain"
)

func TestNoEditOrPathMakesABatchPayARowTwice(t *testing.T) {
	t.Parallel()
	const pay = "pay --ledger quill --from alice --batch"
	sh := startDevnet(t, "--validators 1 --consumers 1")
	rewrite := func(sh shell, path, rows string) { require.NoError(sh, os.WriteFile(path, []byte(rows), 0o600)) }
	sh.each(map[string]func(shell){
		"a row is added to a finished file": func(sh shell) {
			sh.newAccount("ann")
			path := sh.file("ann,100\n")
			sh.run(pay, path)
			rewrite(sh, path, "ann,100\nann,5\n")
			sh.refuse("row 1 has the account and the amount of", pay, path)
			sh.refuse("row 1 has the account and the amount of", pay, sh.file("ann,100\nann,6\n"))
			rewrite(sh, path, "ann,5\n")
			sh.run(pay, path)
			require.EqualValues(sh, 105, sh.balance("ann", "quill"))
		},
		"a partly paid file is named through a link": func(sh shell) {
			sh.newAccount("ben")
			path, link := sh.file(fmt.Sprintf("ben,100\n%v,5\n", chain.Abroad)), filepath.Join(sh.TempDir(), "current")
			require.NoError(sh, os.Symlink(filepath.Dir(path), link))
			sh.refuse("row 2 has failed", pay, filepath.Join(link, filepath.Base(path)))
			rewrite(sh, path, "ben,101\nben,5\n")
			sh.refuse("was partly paid", pay, path)
			require.EqualValues(sh, 100, sh.balance("ben", "quill"))
		},
		"a partly paid file's link is pointed at its correction": func(sh shell) {
			sh.newAccount("cat")
			link := filepath.Join(sh.TempDir(), "pay.csv")
			require.NoError(sh, os.Symlink(sh.file(fmt.Sprintf("cat,100\n%v,5\n", chain.Abroad)), link))
			sh.refuse("row 2 has failed", pay, link)
			require.NoError(sh, errors.Join(os.Remove(link), os.Symlink(sh.file("cat,120\ncat,5\n"), link)))
			sh.refuse("was partly paid", pay, link)
			require.EqualValues(sh, 100, sh.balance("cat", "quill"))
		},
	})
}
