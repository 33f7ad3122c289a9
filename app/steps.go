package app

// Steps decodes operations into memory that it uses again, where AnyOperation.Decode allocates for each.
// It is for programs that run applications. The zero value is ready for one goroutine.
type Steps struct{ kinds []stepsOfKind }

type stepsOfKind struct {
	operation AnyOperation
	steps     []Step
	used      int
}

// Decode is operation.Decode, with a step that is valid until Reset.
func (s *Steps) Decode(operation AnyOperation, body []byte) (Step, error) {
	kind := s.kindOf(operation)
	if kind.used == len(kind.steps) {
		step, err := operation.Decode(body)
		if err != nil {
			return nil, err
		}
		kind.steps = append(kind.steps, step)
	} else if err := kind.steps[kind.used].Decode(body); err != nil {
		return nil, err
	}
	kind.used++
	return kind.steps[kind.used-1], nil
}

func (s *Steps) kindOf(operation AnyOperation) *stepsOfKind {
	for i := range s.kinds {
		if s.kinds[i].operation == operation {
			return &s.kinds[i]
		}
	}
	s.kinds = append(s.kinds, stepsOfKind{operation: operation})
	return &s.kinds[len(s.kinds)-1]
}

// CheckDecoding refuses a transaction once the checks of its steps have taken half its work. A node runs those before
// anybody has paid, so it asks after each step.
func CheckDecoding(steps []Step) error {
	var work uint64
	for _, step := range steps {
		work += step.DecodingWork()
	}
	if work > TxWork/2 {
		return ErrInvalid.Because("checking its operations takes over %d units of work; send fewer at once", TxWork/2)
	}
	return nil
}

// ChargeDecoding makes a transaction pay for decoding and checking all its steps, before the first can fail.
func ChargeDecoding(c *Context, steps []Step) {
	for _, step := range steps {
		c.charge(step.DecodingWork())
	}
}

// Reset ends every step that Decode has returned.
func (s *Steps) Reset() {
	for i := range s.kinds {
		s.kinds[i].used = 0
	}
}
