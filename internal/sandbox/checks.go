package sandbox

import "sync"

// generationBytes holds the checks of about as many operations as fit a block.
const generationBytes = 4 << 20

// recentChecks remembers the operations that have passed their check. A node checks each when it admits it, and again
// in its block. A check sees nothing but the operation's body, so the first result stands for the second, price and all.
type recentChecks struct {
	mutex sync.Mutex
	// When the newer generation is full, the older is forgotten.
	newer, older map[checkKey]*checked
	newerBytes   int
}

type checkKey struct {
	operation uint32
	body      string
}

func (r *recentChecks) find(operation uint32, body []byte) *checked {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if found := r.newer[checkKey{operation, string(body)}]; found != nil {
		return found
	}
	return r.older[checkKey{operation, string(body)}]
}

// keep takes a result that nobody changes from then on.
func (r *recentChecks) keep(operation uint32, body []byte, result *checked) {
	const overheadBytes = 184
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.newer == nil || r.newerBytes >= generationBytes {
		r.newer, r.older, r.newerBytes = map[checkKey]*checked{}, r.newer, 0
	}
	r.newer[checkKey{operation, string(body)}] = result
	r.newerBytes += overheadBytes + len(body) + result.heldBytes()
}
