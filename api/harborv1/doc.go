// Package harborv1 is the code that `make generate` makes from proto/harbor/v1: the API's messages,
// its Connect client and its handler. Nothing here verifies anything; package client does.
package harborv1
