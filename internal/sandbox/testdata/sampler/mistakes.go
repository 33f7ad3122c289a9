package sampler

import (
	crypto "crypto/rand"
	"math"
	"math/rand/v2"
	"os"
	"runtime"
	"time"
	"unsafe"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/guest"
)

// A Mistake must never run natively.
type Mistake struct {
	Name string
	// Call, A, B and C are for "raw", which calls the node with them.
	Call    abi.Call
	A, B, C []byte
}

func (m Mistake) loopIn(place string) {
	for m.Name == "loop-in-"+place {
	}
}

func (m Mistake) Check() error {
	if m.loopIn("check"); m.Name == "panic-in-check" {
		panic("as asked")
	}
	return nil
}

var Slip = app.NewOperation("slip", func(c *app.Context, m Mistake) error {
	notes.Set(c, "begun", m.Name)
	result := m.make()
	c.Emit(chain.Event{Kind: "slipped", Amount: (result ^ result>>32) & (1<<52 - 1)})
	return nil
}).Touching(func(_ *app.Hints, m Mistake) { m.loopIn("hint") }).Spending(func(_ *app.View, m Mistake) uint64 {
	m.loopIn("spending")
	return 7
})

var AskSlip = app.NewQuery("slip", func(_ *app.View, m Mistake) (uint64, error) { return m.make(), nil })

var (
	counter uint64
	kept    [][]byte
	zero    float64
)

func deeper(n uint64) uint64 {
	if n == 0 {
		return 0
	}
	return deeper(n-1) + 1
}

func (m Mistake) make() (sum uint64) {
	switch m.Name {
	case "raw":
		guest.Call(m.Call, m.A, m.B, m.C)
	case "loop":
		defer func() { _ = recover() }()
		for {
		}
	case "recursion":
		return deeper(1 << 60)
	case "depth":
		return deeper(1000)
	case "huge":
		kept = append(kept, make([]byte, 1<<30))
	case "leak":
		for {
			kept = append(kept, make([]byte, 1<<20))
		}
	case "collect":
		runtime.GC()
	case "map":
		all := map[uint64]bool{}
		for i := range uint64(20) {
			all[i] = true
		}
		for i := range all {
			sum = sum*31 + i
		}
	case "clock":
		return uint64(time.Now().UnixNano())
	case "sleep":
		time.Sleep(time.Hour)
	case "random":
		return rand.Uint64() + uint64(crypto.Text()[0])
	case "global":
		counter++
		return counter
	case "goroutines":
		results := make(chan uint64)
		for i := range uint64(8) {
			go func() { results <- i }()
		}
		for range 8 {
			sum = sum*8 + <-results
		}
	case "deadlock":
		select {}
	case "nan":
		return math.Float64bits(zero / zero)
	case "file":
		if _, err := os.ReadFile("sandbox.go"); err != nil {
			panic(err)
		}
	case "exit":
		os.Exit(0)
	case "scribble":
		for at := 32<<20 - 8; ; at -= 1021 {
			*(*uint64)(unsafe.Add(nil, at)) = math.MaxUint64
		}
	}
	return sum
}
