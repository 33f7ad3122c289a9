// Package layers holds no code. Its tests hold every import to the table in docs/architecture.md.
package layers
