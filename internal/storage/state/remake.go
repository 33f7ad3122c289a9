package state

import (
	"bytes"
	"slices"

	"harbor/chain"
	"harbor/internal/shorthash"
	"harbor/internal/storage/pagestore"
)

// A remade is a damaged page whose entries the node has worked out for itself.
type remade struct {
	stub    leaf
	entries []keyValue
}

type keyValue struct{ key, value []byte }

// Remake takes the pages whose entries are all in known. It comes before any Take.
func (d *Damage) Remake(known *Version) {
	s := newScratch()
	defer s.release()
	d.stubs = slices.DeleteFunc(d.stubs, func(stub leaf) bool {
		var entries []keyValue
		var page run
		for key, value := range known.Entries {
			if stub.hides(key) {
				entries, page = append(entries, keyValue{bytes.Clone(key), bytes.Clone(value)}), appendUnstored(page, key, value)
			}
		}
		fits := len(page) > 0 && len(page) <= d.tree.paging.pageBytes && s.hold(page) == stub.stubHash()
		if fits {
			d.remade = append(d.remade, remade{stub, entries})
		}
		return fits
	})
}

// appendUnstored appends a leaf that has an entry's hash, and the size that it has in a page.
func appendUnstored(out run, key, value []byte) run {
	if len(value) <= maxSmallValue {
		return append(appendLeafStart(out, key, uint16(len(value))), value...)
	}
	return appendStub(out, key, wholeKey, 0, new(chain.Hash(shorthash.Sum(value))))
}

// write gives large values new pages if the damage has taken the numbers of their old ones, which then stay unused.
func (r remade) write(writer *pagestore.Writer) {
	var page []byte
	for _, e := range r.entries {
		if r.stub.isSubtree() {
			page = (&packer{writer: writer}).appendEntry(page, e.key, e.value)
		} else {
			page = append(appendLeafStart(nil, e.key, largeMark), e.value...)
		}
	}
	writer.Replace(r.stub.page(), page)
}
