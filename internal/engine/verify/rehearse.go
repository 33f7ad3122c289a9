package verify

// rehearse refuses the candidates that do not pass a rehearsal. That is dearer than a signature, and others wait for it.
// So it is only for a sender who has signed and can pay.
func (s *sifting) rehearse(window []Candidate) {
	for i := range window {
		c := &window[i]
		if !c.Stands() {
			continue
		}
		if err := s.Gate.CheckSender(c.Tx); !awaitsFunds(c.Tx, err, s.pool) {
			c.Err = err
		}
	}
	refuseForged(window, appendStanding(nil, window))
	if s.Gate.RehearseTogether(appendStanding(nil, window)) {
		return
	}
	for i := range window {
		if c := &window[i]; c.Stands() {
			c.Err = s.Gate.Rehearse(c.Tx)
		}
	}
}
