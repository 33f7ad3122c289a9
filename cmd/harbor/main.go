// Harbor is everything that users and operators run. See `harbor --help`.
package main

import "harbor/cli"

func main() { cli.Main() }
