package snapshot

import "harbor/internal/storage/state"

// An Outline is a snapshot without its file. Given the state, it cuts any of the chunks that the file would hold.
// It is safe for concurrent use.
type Outline struct {
	manifest *manifest
	encoded  []byte
}

// OutlineOf finds where the chunks of a state meet. Of a state in pages it reads about a thirtieth.
func OutlineOf(v *state.Version) (*Outline, error) {
	o := &Outline{manifest: &manifest{Version: formatVersion}}
	err := v.Catch(func() (err error) {
		for span := range v.Cuts(chunkBytes) {
			o.manifest.add(span)
		}
		o.encoded, err = o.manifest.encode()
		return err
	})
	return o, err
}

// Manifest returns what NewRestore takes.
func (o *Outline) Manifest() []byte { return o.encoded }

// Chunk returns what Restore.Add takes.
func (o *Outline) Chunk(v *state.Version, index int) (chunk []byte, err error) {
	if err := o.manifest.checkIndex(index); err != nil {
		return nil, err
	}
	err = v.Catch(func() error {
		chunk = v.ProofFrom(o.manifest.span(index).First, chunkBytes)
		return nil
	})
	return chunk, err
}
