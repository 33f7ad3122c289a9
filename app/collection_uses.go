package app

import (
	"fmt"
	"strings"
)

// CollectionUses notes which collections handlers really use, which Application.Check can only guess from where they
// are declared. It is for package apptest.
type CollectionUses struct {
	places map[string]string
	// Clash is set once two collections have used one name.
	Clash error
}

// Watch notes the uses in every context that a run makes from now on.
func (u *CollectionUses) Watch(r *Run) { r.uses = u }

func (u *CollectionUses) note(namespace string, s *keySpace) {
	switch first, isUsed := u.places[namespace+s.prefix]; {
	case s.place == "":
	case u.places == nil:
		u.places = map[string]string{namespace + s.prefix: s.place}
	case !isUsed:
		u.places[namespace+s.prefix] = s.place
	case first != s.place:
		u.Clash = fmt.Errorf("the application uses two collections named %q, from %s and from %s; rename one", strings.TrimSuffix(s.prefix, "/"), first, s.place)
	}
}
