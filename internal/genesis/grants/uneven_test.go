package grants_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/genesis/grants"
)

func TestARowWhoseCellsMayHaveShiftedIsRefused(t *testing.T) {
	for _, text := range []string{
		"account,name,invoice,amount,note\nalice,Al,7001,90,\nbob,Acme, Inc.,7002,250,",
		"account,invoices,amount,note\nalice,,90,\nbob,1042, 1043,250,",
		"account,gross,amount,note\nalice,95,90,\nbob,1,500,1200,",
		"account,amount,note\nalice,90,\nbob,12,50,",
		"account,invoices,amount,note,,\nalice,1041,90,,,\nbob,1042,1043,250,",
		"account,name,amount,invoice\nalice,Al,90,7001\nbob,250,7002",
		"account;name;amount;invoice;\nalice;Al;90;7001;\nbob;250;7002;",
		"account,amount,invoice\nalice,90,7001\nbob,7002",
	} {
		_, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.ErrorContains(t, err, "row 3: there are", "%q", text)
	}
}

func TestUnevenRowsAreReadIfOnlyTheAmountsAreNumbers(t *testing.T) {
	for _, text := range []string{
		"account,amount,note\nbob,25\nalice,1,rent",
		"account,amount\nbob,25,\nalice,1,,",
		"account,invoice,amount,note,,\nbob,7002,25,,,\n,,\nalice,,1,rent,,",
	} {
		rows, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.NoError(t, err, "%q", text)
		require.EqualValues(t, 25, rows[0].Amount, "%q", text)
	}
}

func TestANoteThatMayBeTheRestOfItsAmountIsRefused(t *testing.T) {
	for _, text := range []string{
		"account,amount,note\nalice,12,50",
		"account,amount,note\nalice,12,50 €",
		"account,amount,note\nalice,12,50€",
		"account,amount,note\nalice,12,50\u00a0R$",
		"account,amount,note\nalice,12,50 eur",
		"account,amount,note\nalice,12,50 Euros",
		"account,amount,note\nalice,12,50 zł",
		"account,amount,note\nalice,12,50 kr.",
		"account,amount,note\nalice,12,50 QUILL",
		"account,amount,note\nalice,12,50 quill",
		"account,amount,note\nalice,12,50 quill2",
		"account,amount,note\nalice,12,50quill2",
		"account,amount,note\nalice,1,500quill2",
		"account,amount,invoice\nalice,1,500quill2",
		"account,amount,note\nalice,12,50 my-coin",
		"account,amount,note\nalice,12,50 USDC.e",
		"account,amount,note\nalice,1,500/=",
		"account,amount,note\nalice,１２,５０",
		"account,amount,invoice\nalice,１,５００円",
		"account,amount,note\nalice,12,50 Rs",
		"account,amount,note\nalice,12,50 रुपये",
		"account,amount,note\nalice,12,50 days",
		"account,amount,note\nalice,1,500円",
		"account,amount,note\nalice,1,500/-",
		"account,amount,invoice\nalice,1,500원",
		"account,amount,details\nalice,12,50\nbob,25,rent",
		"account,amount,name\nalice,12,50\nbob,25,Bob",
		"account,amount,note\nalice,1,0000\nbob,25,rent",
		"Account,Amount,Payment memo\nalice, 1, 0000.00",
	} {
		_, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.ErrorContains(t, err, "row 2: ", "%q", text)
		require.ErrorContains(t, err, "is ambiguous", "%q", text)
	}
	for _, text := range []string{
		"account,amount,note\nalice,\"12\",50",
		"account;amount;note\nalice;12;50",
		"account,amount,note\nalice,\"12\",50 days",
		"account,amount,note\nalice,12,50 days late",
		"account,amount,note\nalice,\"12\",50 €",
		"account,amount,note\nalice,12,50 € for rent",
		"account,amount,note\nalice,12,1st",
		"account,amount,note\nalice,12,15Jan27",
		"account,amount,note\nalice,12,2026Q1",
		"account,amount,note\nalice,12,7c9e6679-7425",
		"account,amount,note\nalice,\"１２\",５０",
		"account,amount,invoice\nalice,12,50",
	} {
		rows, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.NoError(t, err, "%q", text)
		require.EqualValues(t, 12, rows[0].Amount, "%q", text)
	}
}
