# build, demo and test need only Go and make.

export CGO_ENABLED := 0

.PHONY: build
build:
	go build -trimpath -o bin/ ./cmd/...
