package grants_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"harbor/chain"
	"harbor/internal/genesis/firststate"
	"harbor/internal/genesis/grants"
)

var alice, bob = chain.Address{1}, chain.Address{2}

func resolve(text string) (chain.Address, error) {
	if address, known := map[string]chain.Address{"alice": alice, "bob": bob}[text]; known {
		return address, nil
	}
	return chain.ParseAddress(text)
}

func inUTF16(text string) string {
	encoded, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	return encoded
}

var sameFunding = map[string]string{
	"plain":                            "alice,1500000\nbob,25\n",
	"an address":                       fmt.Sprintf("%v,1500000\n%s,25", alice, strings.ToUpper(bob.String())),
	"Excel's UTF-8":                    "\ufeffAccount,Amount\r\nalice,1500000\r\nbob,25\r\n",
	"Excel's Unicode text":             inUTF16("account\tamount\r\nalice\t1500000\r\nbob\t25\r\n"),
	"an old Mac":                       "alice,1500000\rbob,25\r",
	"German":                           "alice;1.500.000,00\nbob;25,00\n",
	"French":                           "alice;1\u202f500\u202f000\nbob;25\n",
	"Japanese":                         "alice,１，５００，０００\nbob,２５\n",
	"American":                         "alice,\"1,500,000.00\"\nbob,25.0\n",
	"a separator hint":                 "sep=;\nalice;1500000\nbob;25\n",
	"blank rows and columns":           "\n,,,\n,alice,1500000,\n \n,bob,25,\n,,,\n",
	"quotes and spaces":                "\"alice\", \"1500000\"\n bob\u00a0 , +25 \n",
	"a title":                          "Launch, 2027-01-05\n\naddress;balance\nalice;1500000\nbob;25\n",
	"a number beside a quoted amount":  "account,amount,invoice\nalice,1500000,500\nbob,\"25\",500\n",
	"a number beside, with semicolons": "account;amount;invoice\nalice;1500000;500\nbob;25;500\n",
	"a note that is no thousands":      "account,amount,note\nalice,\"1,500,000\",500\nbob,25,2027-01-05\n",
	"other columns, reordered":         "amount,name,address,note\n1500000,Al,alice,\"first;\nlargest\"\n25,Zo\xeb,bob\n",
}

func TestAFundingFileReadsTheSameHoweverItWasSaved(t *testing.T) {
	for name, text := range sameFunding {
		listed, err := grants.Read(strings.NewReader(text), resolve, 0)
		require.NoError(t, err, name)
		require.Equal(t, []firststate.Grant{{Account: alice, Amount: 1_500_000}, {Account: bob, Amount: 25}}, listed, name)
	}
}

func TestADoubtfulFundingFileIsRefusedWithTheRowAndTheCause(t *testing.T) {
	mistyped := strings.Replace(bob.String(), "qq", "pq", 1)
	for text, want := range map[string]string{
		"":                                     "no row",
		"account,amount\n":                     "no row",
		"PK\x03\x04\x00":                       "save it from the spreadsheet as CSV",
		"alice,1\n\nbob,\"1,500\"":             `row 3: amount "1,500" is ambiguous`,
		"alice;1.000":                          "row 1: .* is ambiguous",
		"alice;+1.000":                         "row 1: .* is ambiguous",
		"alice,1,500":                          "row 1: there are 3 columns",
		"account,amount,note\nalice,1,500":     `row 2: "1,500" is ambiguous`,
		"account,amount,note\nalice, 1, 500,":  `row 2: "1,500" is ambiguous`,
		"account,amount,note\nalice,12,500.00": `row 2: "12,500" is ambiguous`,
		"account,amount,a,b\nalice,1,500,rent": `row 2: "1,500" is ambiguous`,
		"account,amount,a,b\nalice,1,50,000":   `row 2: "1,50,000" is ambiguous`,
		"alice,1.23457E+11":                    "row 1: .* rounded",
		"alice,2.50":                           "row 1: .* not a whole number",
		"alice,12 34":                          "row 1: .* not a whole number",
		"alice,-5":                             "row 1: .* negative",
		"alice,9007199254740992":               "row 1: .* over the limit",
		"alice,99999999999999999999":           "row 1: .* over the limit",
		"alice,9007199254740991\nbob,1":        "row 2: the total",
		"alice,1\nbob,2\nalice,3":              "row 3: row 1 funds the same account",
		"alice,1\nbob":                         "row 2: the amount is missing",
		"alice,1\n,2":                          "row 2: the account is missing",
		"alice,1\n" + mistyped + ",2":          "row 2: .* wrong checksum",
		"Konto;Betrag\nbob;2":                  "row 1: .* titles account and amount",
		"alice,ten\nbob,2":                     "row 1: .* not a whole number",
		"alice,1\naccount,amount\nbob,2":       "row 2: ",
		"alice,1\n\"bob,2\n":                   "row 2: a quotation mark",
		"account,amount,balance\nalice,1,2":    "row 1: several columns",
	} {
		_, err := grants.Read(strings.NewReader(text), resolve, 0)
		require.Error(t, err, "%q", text)
		require.Regexp(t, want, err.Error(), "%q", text)
	}
}

func TestAGrantOnTheCommandLineIsAnAccountAndAnAmount(t *testing.T) {
	grant, err := grants.Parse("alice=1000", resolve, 0)
	require.NoError(t, err)
	require.Equal(t, firststate.Grant{Account: alice, Amount: 1000}, grant)
	_, err = grants.Parse("alice", resolve, 0)
	require.ErrorContains(t, err, "alice=1000")
}

func FuzzFundingThatIsReadCanBeBuilt(f *testing.F) {
	for _, text := range sameFunding {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if listed, err := grants.Read(strings.NewReader(text), resolve, 0); err == nil {
			_, err = firststate.Build(listed)
			require.NoError(t, err)
		}
	})
}

func TestQuotationMarksThatWouldHideARowAreRefused(t *testing.T) {
	for text, want := range map[string]string{
		"account,amount,note\nalice,1,\"\nbob,2,\"":                    "row 3: .* row 2",
		"account\tamount\tnote\n\nalice\t1\t\"\r\nbob\t2\t\"\r\n":      "row 4: .* row 3",
		"account,amount,note\nalice,1,\"\nalice,1,\"":                  "row 3: .* row 2",
		"account,amount,note\nalice,1,\"\nbbo,2,\"":                    "row 3: .* row 2",
		"account,amount,note\nalice,1,\"rent\nbob,2\nalice,3,pipe 5\"": "row 3: .* row 2",
		"account,note,amount\nalice,\",1\nbob,\",2":                    "row 3: .* row 2",
		"note;account;amount\n\";alice;1\n\";bob;2":                    "row 2: .* row 3",
		"account,amount,\"\nalice,1,\"\nbob,2":                         "row 2: .* row 1",
	} {
		_, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.Error(t, err, "%q", text)
		require.Regexp(t, want, err.Error(), "%q", text)
	}
}
