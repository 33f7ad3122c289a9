package intake

// MindCut narrows the door as soon as this validator rides round a cut.
func (in *Pools) MindCut() { in.forwarder.MindCut() }
