package cli

import "harbor/app"

// Main, in a module, hands the one application to the node that runs it. `harbor app build` leaves out the rest of this package.
func Main(applications ...*app.Application) {
	if len(applications) != 1 {
		panic("a module holds exactly one application")
	}
	app.ServeModule(applications[0])
}
