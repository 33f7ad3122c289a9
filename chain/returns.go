package chain

import "slices"

// recordsPerNotice is how many of an update's records one NoticeReturns speaks of.
const recordsPerNotice = 64

// TellReturns adds notices that some of the update's records are of validators that have their first seat since an unjailing.
//
// Like a StateNotice they travel in the fields of Terms, so that every release can pass over them. Version numbers a run
// of 64 records, and Fee has a bit for each.
func (u *Update) TellReturns(names []string) {
	var runs [MaxValidators / recordsPerNotice]uint64
	for i, record := range u.Records {
		if slices.Contains(names, record.Name) {
			runs[i/recordsPerNotice] |= 1 << (i % recordsPerNotice)
		}
	}
	for run, bits := range runs {
		if bits != 0 {
			u.Notices = append(u.Notices, Notice{Ledger: ProviderID, Kind: NoticeReturns, Terms: &Terms{Version: uint32(run), Fee: bits}})
		}
	}
}

// Returns gives the names that TellReturns was given, in the order of the records.
func (u *Update) Returns() (names []string) {
	for i, record := range u.Records {
		if slices.ContainsFunc(u.Notices, func(n Notice) bool {
			return n.Kind == NoticeReturns && n.Terms != nil && n.Terms.Version == uint32(i/recordsPerNotice) && n.Terms.Fee>>(i%recordsPerNotice)&1 == 1
		}) {
			names = append(names, record.Name)
		}
	}
	return names
}
