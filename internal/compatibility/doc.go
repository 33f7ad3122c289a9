// Package compatibility has only tests, which open what each release left on a validator's disk.
//
// Each archive in testdata is a home, written by scripts/keep-data.sh with that release's programs,
// or with the first that wrote a new format. Those in testdata/unfinished are from scripts/keep-unfinished.sh.
// A failure here means that an upgraded node would lose data or part from its network. Mend the
// code: the archive of a published release is never written again.
package compatibility
