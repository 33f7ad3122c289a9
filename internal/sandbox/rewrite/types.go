package rewrite

import "harbor/internal/sandbox/wasm"

// A checker follows the types on a function's stack, by the algorithm in the appendix of WebAssembly's
// specification. The rewriter needs them, and engines differ in which mistyped code they accept.
type checker struct {
	values []value
	blocks []block
	// marked is the piece of code that is sure to have its mark by now.
	marked int
}

// A value is on the stack. Two with the same origin, other than 0, were read from a local that was not set in between.
type value struct {
	t      byte
	origin int
}

// anyType is that of a value in code that cannot be reached.
const anyType = 0

type block struct {
	op, result    byte
	height        int
	isUnreachable bool
	// outer is the stretch that was under way when the block began, and marked the checker's at that point.
	outer, marked int
}

// label is the type that a branch to the block carries.
func (b *block) label() byte {
	if b.op == wasm.Loop {
		return wasm.NoResult
	}
	return b.result
}

func (c *checker) innermost() *block { return &c.blocks[len(c.blocks)-1] }

func (c *checker) push(t byte) {
	if t != wasm.NoResult {
		c.values = append(c.values, value{t: t})
	}
}

func (c *checker) pop(want byte) byte {
	if want == wasm.NoResult {
		return want
	}
	if b := c.innermost(); len(c.values) == b.height {
		wasm.Need(b.isUnreachable, "an instruction lacks an operand")
		return want
	}
	got := c.values[len(c.values)-1].t
	c.values = c.values[:len(c.values)-1]
	wasm.Need(got == want || got == anyType || want == anyType, "an operand has the wrong type")
	return max(got, want)
}

func (c *checker) apply(s wasm.Signature) {
	for i := len(s.Params) - 1; i >= 0; i-- {
		c.pop(s.Params[i])
	}
	for _, t := range []byte(s.Results) {
		c.push(t)
	}
}

// top returns the newest value, or a blank one if the code lacks an operand.
func (c *checker) top() *value {
	if len(c.values) == c.innermost().height {
		return new(value)
	}
	return &c.values[len(c.values)-1]
}

func (c *checker) open(op, result byte, outer int) {
	c.blocks = append(c.blocks, block{op: op, result: result, height: len(c.values), outer: outer, marked: c.marked})
}

func (c *checker) close() block {
	b := *c.innermost()
	c.pop(b.result)
	wasm.Need(len(c.values) == b.height, "a block leaves values over")
	c.blocks, c.marked = c.blocks[:len(c.blocks)-1], b.marked
	return b
}

// leave notes that the rest of the block cannot be reached.
func (c *checker) leave() {
	b := c.innermost()
	c.values, b.isUnreachable = c.values[:b.height], true
}

// target reads where a branch goes, and returns the type that it carries.
func (c *checker) target(r *wasm.Reader) byte {
	return c.blocks[len(c.blocks)-1-int(r.Index(len(c.blocks), "label"))].label()
}
