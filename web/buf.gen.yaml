# Paths start at the repository's root, where `make web` runs buf.
version: v2
clean: true
plugins:
  - local: web/node_modules/.bin/protoc-gen-es
    out: web/client/src/gen
    opt: [target=ts, import_extension=js]
