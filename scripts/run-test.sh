#!/bin/sh
# Runs one package's tests, for `go test -exec`. These packages use no real clock and can fill every core,
# so they yield to the tests whose nodes and clients have deadlines.
case $PWD in
*/internal/engine | */internal/lab/sim | */internal/lab/audit | */internal/storage/* | */internal/lanes/*)
  exec nice -n 10 "$@"
  ;;
esac
exec "$@"
