// Package usertest holds no code. Its tests run the commands that use the ledgers, as a script
// would, against devnets of real processes.
package usertest
