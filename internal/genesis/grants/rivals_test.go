package grants_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/internal/genesis/grants"
)

func TestASheetWithTwoColumnsThatCouldBeMeantIsRefused(t *testing.T) {
	for text, want := range map[string]string{
		"Address,Balance,Payout\nbob,500000,25":                                                  `amount could be in column 2, "Balance", or in column 3, "Payout"`,
		"Address,Balance,Payout\nbob,500000,":                                                    "amount could be",
		"Address,Balance,Amount (QUILL)\nbob,500000,25":                                          "amount could be",
		"Address;Balance;Betrag\nbob;500000;25 QUILL":                                            "amount could be",
		"Address,Value,Due\nbob,5,\nalice,500000,$25":                                            "amount could be",
		"Address,Amount,Net amount\nbob,30,25":                                                   "amount could be",
		"Account,Recipient,Amount\nalice,bob,25":                                                 `account could be in column 1, "Account", or in column 2, "Recipient"`,
		"Account,Amount,Pay to\n" + strings.Repeat("alice,1\n", 30) + "alice,25," + bob.String(): "account could be",
	} {
		_, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.ErrorContains(t, err, want, "%q", text)
	}
}

func TestATitleOfMoneyCountsHoweverItIsSpelled(t *testing.T) {
	for _, title := range []string{
		"NetAmount", "netAmount", "NETAMOUNT", "netamount", "PayoutAmount", "grossamount", "NetPay", "netpay", "NetSalary",
		"nettotal", "USDValue", "To pay", "Payment", "Payment (QUILL)", "Due", "TakeHomePay",
		"Pay USD", "PayUSD", "pay_eur", "PAY USD", "Payment in QUILL", "Due [CHF]",
	} {
		_, err := grants.ReadRows(strings.NewReader("Account,Amount,"+title+"\nbob,100,80"), resolve)
		require.ErrorContains(t, err, "amount could be", title)
	}
}

func TestOtherColumnsThatLeaveNoDoubtAreIgnored(t *testing.T) {
	for _, text := range []string{
		"Address,Holds,Amount\nbob,500000,25",
		"Address,Amount,Value date\nbob,25,2027-01-05",
		"Address,Amount,PaymentID,Pay period,Network,Hours\nbob,25,17,3,1,20",
		"Address,Amount,Payment ID,PAYMENT REF,Pay day\nbob,25,17,3,1",
		"Address,Amount,Due\nbob,25,05.01.2027",
		"Address,Amount,Street\nbob,25,\"Robert Smith\nHigh Street, 12\n\"",
		"Note,Address,Amount\n\"rent,\nMarch\",bob,25",
		"Address,Balance,Note\nbob,25,invoice-7",
		"Name,Address,Amount\nbob," + bob.String() + ",25",
		"Recipient,Address,Amount\nRobert Smith,bob,25",
	} {
		rows, err := grants.ReadRows(strings.NewReader(text), resolve)
		require.NoError(t, err, "%q", text)
		require.Equal(t, []any{bob, uint64(25)}, []any{rows[0].Account, rows[0].Amount}, "%q", text)
	}
}
