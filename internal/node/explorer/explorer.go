// Package explorer serves the web page that shows a network. The page's source is in web/explorer, and
// `make web` builds it into the committed folder bundle, so that building Harbor takes only Go.
package explorer

import (
	"cmp"
	"crypto/sha256"
	"embed"
	"fmt"
	"io"
	"net/http"
	"time"
)

//go:embed bundle
var bundle embed.FS

// Handler serves the page at "/" and its few files beside it.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /{$}", serveFile)
	mux.HandleFunc("GET /{file}", serveFile)
	return mux
}

func serveFile(w http.ResponseWriter, r *http.Request) {
	path := "bundle/" + cmp.Or(r.PathValue("file"), "index.html")
	// The file is read in place. A copy would be held for as long as a caller does not take it.
	file, err := bundle.Open(path)
	content, seekable := file.(io.ReadSeeker)
	if err != nil || !seekable {
		http.NotFound(w, r)
		return
	}
	hash := sha256.New()
	// An embedded file cannot fail, and needs no closing. ServeContent rewinds it.
	_, _ = io.Copy(hash, content)
	header := w.Header()
	header.Set("Content-Security-Policy", policy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Referrer-Policy", "no-referrer")
	// The browser asks each time, so it sees an upgrade at once, and otherwise gets no body.
	header.Set("Cache-Control", "no-cache")
	header.Set("ETag", fmt.Sprintf(`"%.12x"`, hash.Sum(nil)))
	http.ServeContent(w, r, path, time.Time{}, content)
}

// policy lets the page load only this node's files. The page itself narrows its calls to the host that the visitor
// opened, whose name a proxy may hide from the node.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src *; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'"
