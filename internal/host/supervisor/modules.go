package supervisor

import (
	"harbor/chain"
	"harbor/internal/host/modules"
	"harbor/internal/sleep"
)

func (s *supervisor) newModuleKeeper() *modules.Keeper {
	return &modules.Keeper{
		Shelf: modules.ShelfOf(s.Home), Log: s.Log, Connect: s.connect, Send: s.sendAsOperator, Changed: sleep.NewBell(),
		Validator: func() (string, bool) {
			config := s.config.Load()
			return config.Name, config.ApproveModules
		},
	}
}

// runsModule reports whether a ledger's version is that of a module, and so says nothing about the installed programs.
func (s *supervisor) runsModule(genesis *chain.Genesis) bool {
	record := s.record.Load()
	return genesis.Module != chain.Hash{} || record != nil && record.onModules[genesis.Ledger]
}
