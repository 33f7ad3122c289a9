package state_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"harbor/internal/storage/state"
)

// A layer is an open draft with its model.
type layer struct {
	draft    *state.Draft
	want     model
	parent   *layer
	isSealed bool
}

func (l *layer) isBuiltOn(base *layer) bool {
	return l.parent != nil && (l.parent == base || l.parent.isBuiltOn(base))
}

func TestDraftsOfDraftsMatchTheirModels(t *testing.T) {
	t.Run("in memory", func(t *testing.T) { checkStacks(t, false) })
	t.Run("on disk", func(t *testing.T) { checkStacks(t, true) })
}

func checkStacks(t *testing.T, isOnDisk bool) {
	rapid.Check(t, func(t *rapid.T) {
		committed := &layer{want: anyModels.Draw(t, "first")}
		tree := committed.want.tree()
		if isOnDisk {
			pageBytes := anyPageBytes.Draw(t, "page")
			tree = open(t, committed.want.saved(t, pageBytes), anyLimits.Draw(t, "limits"), pageBytes)
		}
		// One turn begins a checkpoint and a later one writes it, as on another goroutine.
		var begun *state.Checkpoint
		checkpoint := func(t *rapid.T) {
			var err error
			if begun != nil {
				begun, err = nil, begun.Write(nil)
			} else if isOnDisk {
				begun, err = tree.Checkpoint()
			}
			require.NoError(t, err)
		}
		pinned, pinnedWant := tree.Pin(), committed.want
		var open []*layer
		pick := func(t *rapid.T, unfit func(*layer) bool) *layer {
			fit := slices.DeleteFunc(slices.Clone(open), unfit)
			if len(fit) == 0 {
				t.Skip("no draft fits")
			}
			return fit[rapid.IntRange(0, len(fit)-1).Draw(t, "draft")]
		}
		change := func(t *rapid.T, l *layer) {
			for _, key := range rapid.SliceOfN(anyKeys, 1, 8).Draw(t, "keys") {
				if rapid.Bool().Draw(t, "delete") {
					l.draft.Delete(key, nil)
					delete(l.want, string(key))
					continue
				}
				value := anyValues.Draw(t, "value")
				l.draft.Set(key, value, nil)
				l.want[string(key)] = string(value)
			}
		}
		begin := func(t *rapid.T, draft *state.Draft, parent *layer) {
			parent.isSealed = true
			open = append(open, &layer{draft: draft, want: maps.Clone(parent.want), parent: parent})
			change(t, open[len(open)-1])
		}
		never := func(*layer) bool { return false }
		t.Repeat(map[string]func(*rapid.T){
			"draft": func(t *rapid.T) { begin(t, tree.Draft(), committed) },
			"stack": func(t *rapid.T) {
				parent := pick(t, never)
				begin(t, parent.draft.Draft(), parent)
			},
			"change": func(t *rapid.T) { change(t, pick(t, func(l *layer) bool { return l.isSealed })) },
			"discard": func(t *rapid.T) {
				gone := pick(t, never)
				gone.draft.Discard()
				open = slices.DeleteFunc(open, func(l *layer) bool { return l == gone || l.isBuiltOn(gone) })
			},
			"commit": func(t *rapid.T) {
				committed = pick(t, func(l *layer) bool { return l.parent != committed })
				committed.draft.Commit()
				open = slices.DeleteFunc(open, func(l *layer) bool { return !l.isBuiltOn(committed) })
			},
			"checkpoint": checkpoint,
			"pin": func(*rapid.T) {
				pinned.Release()
				pinned, pinnedWant = tree.Pin(), committed.want
			},
			"": func(t *rapid.T) {
				require.Equal(t, committed.want.root(), tree.Root())
				pinnedWant.requireEqual(t, pinned)
				for _, l := range open {
					// Reading links a draft's changes, so some are left unread.
					if rapid.Bool().Draw(t, "get") {
						q := query{from: anyKeys.Draw(t, "key")}
						require.Equal(t, l.want.answer(q), q.ask(l.draft))
					}
					if rapid.Bool().Draw(t, "read") {
						l.want.requireEqual(t, l.draft)
					}
				}
			},
		})
		pinned.Release()
		if begun != nil {
			checkpoint(t)
		}
		tree.Draft().Commit()
		last := tree.Draft()
		committed.want.requireEqual(t, last)
		last.Discard()
		requireNoLeak(t, tree)
	})
}

func TestAStackOfDraftsRefusesMisuse(t *testing.T) {
	tree := state.New()
	parent, rival := tree.Draft(), tree.Draft()
	child, rivalsChild := parent.Draft(), rival.Draft()
	require.PanicsWithValue(t, "state: a draft is changed after another was built on it", func() { parent.Set(nil, nil, nil) })
	require.PanicsWithValue(t, "state: a draft is committed before its parent", child.Commit)
	parent.Commit()
	require.PanicsWithValue(t, "state: a draft is used after its end", func() { rivalsChild.Get(nil) })
}
