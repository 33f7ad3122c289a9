package app

import "iter"

// A Tape is for programs that run applications. It takes the calls that one transaction makes of a module.
//
// The transaction may first be run as a guess, on any goroutine and on a state that need not be the right one. Its
// real run then enters the module only where the state gives another answer than it did to the guess.
type Tape interface {
	// Record empties the tape for a guess, and Play readies it for the real run, with or without one.
	Record()
	Play()
	// Missed reports whether the real run has left some of the guess unused.
	Missed() bool
	// Footprints yields what each call since Record or Play has used of the processor, in the form of package rewrite.
	Footprints() iter.Seq[[]byte]
}

// A ModuleCheck is the Step of an operation that a module runs, or the error with which the module has refused one.
type ModuleCheck interface {
	DecodingWork() uint64
	// CheckFootprint is the footprint of that call.
	CheckFootprint() []byte
}

// UseTape has a module's calls in a context go through a tape.
func UseTape(c *Context, tape Tape) { c.tape = tape }

// TapeOf returns that tape, or nil.
func TapeOf(v *View) Tape { return v.tape }
