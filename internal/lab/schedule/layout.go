package schedule

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
)

// Regions are in order of size. The last is the far one.
var Regions = []string{"A", "B", "C"}

// pattern gives the region of validator i, by i mod 15. It is fixed so that runs compare.
const pattern = "ABCABACBACABABC"

// The placements. Near has the largest validator in the largest region, and Far swaps it with v2, in the far one.
const (
	Near = "near"
	Far  = "far"
)

// Place returns the letter of each validator's region.
func Place(validators int, placement string) []byte {
	regions := []byte(strings.Repeat(pattern, validators/len(pattern)+1)[:validators])
	if placement == Far {
		regions[0], regions[2] = regions[2], regions[0]
	}
	return regions
}

// The groups that have a name. Minority is the validators from v1 on, as many as hold minorityShare:
// v1 to v7 of 150.
const (
	All           = "all"
	Minority      = "minority"
	minorityShare = 0.31
)

// A Layout is the network that a schedule strikes. Its sites are numbered: first each validator, and
// then the users of each region.
type Layout struct {
	// Regions has each validator's letter, and Stakes its power.
	Regions []byte
	Stakes  []uint64
	// Loaded names the ledgers that have users.
	Loaded []string
	// Seed chooses the links of CutLinks.
	Seed uint64
}

// Sites counts the validators and the regions' users.
func (l *Layout) Sites() int { return len(l.Regions) + len(Regions) }

// Users returns the site of a region's users.
func (l *Layout) Users(region int) int { return len(l.Regions) + region }

// Power returns the share of all power that some validators hold.
func (l *Layout) Power(of func(validator int) bool) float64 {
	var some, all uint64
	for i, stake := range l.Stakes {
		if all += stake; of(i) {
			some += stake
		}
	}
	return float64(some) / float64(all)
}

// Members tells for each site whether it is in a group. A group is a list with commas of validators
// such as v3, regions with their users, All and Minority.
func (l *Layout) Members(group string) ([]bool, error) {
	members := make([]bool, l.Sites())
	for name := range strings.SplitSeq(group, ",") {
		region := slices.Index(Regions, strings.ToUpper(name))
		index, err := strconv.ParseUint(strings.TrimPrefix(name, "v"), 10, 16)
		switch {
		case name == All:
			members = slices.Repeat([]bool{true}, l.Sites())
		case name == Minority:
			for i := 1; i < len(l.Stakes) && l.Power(func(j int) bool { return j > 0 && j <= i }) <= minorityShare; i++ {
				members[i] = true
			}
		case region >= 0:
			for i, letter := range l.Regions {
				members[i] = members[i] || string(letter) == Regions[region]
			}
			members[l.Users(region)] = true
		case err == nil && name[0] == 'v' && int(index) < len(l.Regions):
			members[index] = true
		default:
			return nil, fmt.Errorf("%.40q is none of v0 to v%d, A, B, C, %s and %s", name, len(l.Regions)-1, All, Minority)
		}
	}
	return members, nil
}

// A Blow is a fault as it strikes one layout.
type Blow struct {
	Fault
	// Hits tells for each site whether it is in the fault's group.
	Hits []bool
	// peers is the other side of a cut, and links those of CutLinks, lower site first, or of MuteLinks, sender first.
	peers []bool
	links map[[2]int]bool
}

// Drops reports whether the blow stops every packet from one site to another.
func (b *Blow) Drops(from, to int) bool {
	switch b.Kind {
	case Cut:
		return b.Hits[from] && b.peers[to] || b.peers[from] && b.Hits[to]
	case Unheard:
		return b.Hits[from] && b.peers[to]
	default:
		return b.Kind == CutLinks && b.links[[2]int{min(from, to), max(from, to)}]
	}
}

// Mutes reports whether the blow stops only the packets with data from one site to another.
func (b *Blow) Mutes(from, to int) bool {
	return b.Kind == Muted && b.Hits[from] && b.peers[to] || b.Kind == MuteLinks && b.links[[2]int{from, to}]
}

// Loads reports whether the blow is a burst on a ledger.
func (b *Blow) Loads(ledger string) bool { return b.Kind == Burst && (b.On == All || b.On == ledger) }

// Aim returns the blows of a schedule, and refuses one that could not be played on the layout.
func (l *Layout) Aim(s *Schedule) ([]*Blow, error) {
	if err := s.check(); err != nil {
		return nil, err
	}
	var blows []*Blow
	for _, f := range s.Faults {
		b := &Blow{Fault: f}
		if err := l.aim(b); err != nil {
			return nil, fmt.Errorf("in %.80q: %w", &f, err)
		}
		blows = append(blows, b)
	}
	return blows, nil
}

func (l *Layout) aim(b *Blow) (err error) {
	if b.Kind == Burst || b.Kind == FreezeLeaders {
		if b.Hits = make([]bool, l.Sites()); !slices.Contains(l.Loaded, b.On) && !b.Loads(All) {
			return fmt.Errorf("the ledgers with a load are %s", strings.Join(l.Loaded, ", "))
		}
		return nil
	}
	if b.Hits, err = l.Members(b.On); err != nil {
		return err
	}
	if b.peers = slices.Repeat([]bool{true}, l.Sites()); b.Peers != "" {
		if b.peers, err = l.Members(b.Peers); err != nil {
			return err
		}
	}
	for i, hit := range b.Hits {
		b.peers[i] = b.peers[i] && !hit
	}
	if b.Kind == CutLinks || b.Kind == MuteLinks {
		l.drawLinks(b)
	}
	return nil
}

func (l *Layout) drawLinks(b *Blow) {
	var all [][2]int
	for to := range l.Regions {
		for from := range l.Regions {
			if (from < to || from > to && b.Kind == MuteLinks) && (b.Hits[from] || b.Hits[to]) {
				all = append(all, [2]int{from, to})
			}
		}
	}
	b.links = map[[2]int]bool{}
	for _, i := range rand.New(rand.NewPCG(l.Seed, uint64(b.At))).Perm(len(all))[:int(float64(len(all))*b.Amount/100+0.5)] {
		b.links[all[i]] = true
	}
}
