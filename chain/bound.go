package chain

// DomainOn returns the domain in which a statement is signed at a height whose prepares are bound to a parent. Such a
// prepare is void under any other parent, so it may be signed before that one is final. parent is zero at other heights.
func (s Statement) DomainOn(domain Domain, parent Hash) Domain {
	if s.Kind == KindPrepare && parent != (Hash{}) {
		domain.Network = hashOf("bound", &struct{ Network, Parent Hash }{domain.Network, parent})
	}
	return domain
}
