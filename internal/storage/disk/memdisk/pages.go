package memdisk

import "slices"

const pageBytes = 512

type page [pageBytes]byte

// pages are a file's bytes. A page of zeros is nil and takes no memory, so that a simulation can log
// gigabytes of padded transactions. No page ever changes, so copies share them.
type pages struct {
	size int64
	all  []*page
}

func (p *pages) clone() pages { return pages{p.size, slices.Clone(p.all)} }

// readAt fills as much of into as the file has bytes for, and returns that part.
func (p *pages) readAt(into []byte, offset int64) []byte {
	into = into[:min(int64(len(into)), max(p.size-offset, 0))]
	for rest := into; len(rest) > 0; {
		within := offset % pageBytes
		part := rest[:min(int64(len(rest)), pageBytes-within)]
		if held := p.all[offset/pageBytes]; held != nil {
			copy(part, held[within:])
		} else {
			clear(part)
		}
		rest, offset = rest[len(part):], offset+int64(len(part))
	}
	return into
}

// read returns a copy of up to count bytes.
func (p *pages) read(offset, count int64) []byte {
	return p.readAt(make([]byte, max(min(count, p.size-offset), 0)), offset)
}

// write replaces bytes within the file's size.
func (p *pages) write(offset int64, data []byte) {
	for len(data) > 0 {
		var changed page
		place := &p.all[offset/pageBytes]
		if *place != nil {
			changed = **place
		}
		written := copy(changed[offset%pageBytes:], data)
		if *place = nil; changed != (page{}) {
			*place = new(changed)
		}
		data, offset = data[written:], offset+int64(written)
	}
}

func (p *pages) resize(size int64) {
	count := int((size + pageBytes - 1) / pageBytes)
	if size < p.size {
		// What is cut off must read as zeros if the file grows again.
		p.write(size, make([]byte, int64(count)*pageBytes-size))
	}
	kept := min(count, len(p.all))
	p.size, p.all = size, append(p.all[:kept], make([]*page, count-kept)...)
}
