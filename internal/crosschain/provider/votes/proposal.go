package votes

import (
	"strconv"

	"harbor/chain"
)

// ProposalNumber is the name in Settings by which a motion with Terms backs the upgrade that a ledger's owner has proposed.
const ProposalNumber = "proposal"

// ForProposal returns the motion that moves a ledger to the module of one of its proposals.
func ForProposal(ledger chain.LedgerID, number uint64) Motion {
	return Motion{Terms: &TermsChange{Ledger: ledger}, Settings: []SettingChange{{ProposalNumber, strconv.FormatUint(number, 10)}}}
}

// Proposal returns the number that ForProposal was given, or 0 for any other motion. Only AtHeight may have been added.
func (m Motion) Proposal() uint64 {
	if m.Terms == nil || len(m.Settings) != 1 || m.Settings[0].Name != ProposalNumber {
		return 0
	}
	number, _ := strconv.ParseUint(m.Settings[0].Value, 10, 64)
	if m.AtHeight = 0; m.ID() != ForProposal(m.Terms.Ledger, number).ID() {
		return 0
	}
	return number
}
