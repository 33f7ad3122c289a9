package sim

import "harbor/internal/p2p/wire"

// censorTxs leads on time and votes, but never hears of a forwarded transaction. Its blocks are valid and empty.
func censorTxs(w *world, v *validator) cheat {
	w.mesh.sieves.add(func(_, to *node, m *wire.Message) bool {
		return to.validator == v && m.Forward != nil && m.Forward.Delivery == nil
	})
	return func(*end, *wire.Message) bool { return false }
}

// streamInVain streams its parts as an honest leader does, so that everyone checks and runs them, and never proposes.
func streamInVain(*world, *validator) cheat {
	return func(_ *end, m *wire.Message) bool { return m.Proposal != nil }
}
