package usertest

import "testing"

func TestDelegatingKeepsBackTheFeesOfLeaving(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0")
	sh.vote("consumer upgrade provider --fee 1")
	sh.await("the provider charges the fee", func() bool {
		before := sh.balance("alice", "provider").(float64)
		sh.run("pay --ledger provider --from alice --to bob --amount 1 --max-fee 1")
		return sh.balance("alice", "provider") == before-2
	})
	for _, holder := range []string{"dave", "erin"} {
		sh.run("keys new " + holder)
		sh.run("pay --ledger provider --from alice --amount 1000 --to " + holder)
	}
	sh.refuse("keep 3 of the balance", "stake delegate --from dave --validator v1 --amount 998")
	sh.run("stake delegate --from dave --validator v1 --amount 997")
	sh.run("stake undelegate --from dave --validator v1 --amount 997")

	sh.run("stake delegate --from erin --validator v1 --amount 999 --force")
	sh.run("sponsor add --ledger provider --from alice --to erin --amount 1")
	sh.run("stake undelegate --from erin --validator v1 --amount 999")
}
