package disk

import "golang.org/x/sys/unix"

// A folder's label is a few bytes that belong to no file, so putting older files in the folder leaves it as it is. It is
// never flushed: a power cut may bring back an earlier one. Some file systems keep none, and that is no error.
type labelled interface {
	Label() []byte
	SetLabel([]byte) bool
}

const (
	// labelAttribute is the extended attribute that holds it.
	labelAttribute = "user.harbor"
	maxLabelBytes  = 64
)

// LabelOf returns a folder's label, or nil.
func LabelOf(folder FS) []byte {
	if l, can := folder.(labelled); can {
		return l.Label()
	}
	return nil
}

// SetLabel replaces a folder's label, and reports whether it could.
func SetLabel(folder FS, label []byte) bool {
	l, can := folder.(labelled)
	return can && l.SetLabel(label)
}

// PeekLabel is LabelOf for a folder that another process may have open.
func PeekLabel(path string) []byte {
	label := make([]byte, maxLabelBytes)
	size, err := unix.Getxattr(path, labelAttribute, label)
	if err != nil {
		return nil
	}
	return label[:size]
}

// Label returns the folder's label, or nil.
func (d *Dir) Label() []byte { return PeekLabel(d.path) }

// SetLabel replaces the folder's label, if the file system allows.
func (d *Dir) SetLabel(label []byte) bool {
	return unix.Setxattr(d.path, labelAttribute, label, 0) == nil
}
