package flow

// A Machine is what a ledger's node knows of its validator's other nodes.
type Machine struct {
	// Cores is how many the validator may use, and Ledgers how many it runs.
	Cores   float64 `json:"cores"`
	Ledgers int     `json:"ledgers"`
	// Others is how many cores the other ledgers' blocks take.
	Others float64 `json:"others"`
}

// Grant returns the cores that a ledger may count on, given what it uses: an equal share, or a share in
// proportion to its use if that is more. So a ledger that is alone in its burst soon has nearly all, and
// thirteen that burst together get a thirteenth each.
func (m Machine) Grant(used float64) float64 {
	share := 1 / float64(max(m.Ledgers, 1))
	if used > 0 {
		share = max(share, used/(used+m.Others))
	}
	// A limit below one core already shows as slower work.
	return max(m.Cores, 1) * share
}
