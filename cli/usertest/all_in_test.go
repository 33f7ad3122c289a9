package usertest

import "testing"

func TestAHolderWithNothingButStakeUndelegatesAll(t *testing.T) {
	t.Parallel()
	sh := startDevnet(t, "--consumers 0")
	sh.vote("consumer upgrade provider --fee 1")
	sh.await("the provider charges the fee", func() bool {
		before := sh.balance("alice", "provider").(float64)
		sh.run("pay --ledger provider --from alice --to bob --amount 1 --max-fee 1")
		return sh.balance("alice", "provider") == before-2
	})
	sh.run("keys new dave")
	sh.run("pay --ledger provider --from alice --to dave --amount 1000")
	sh.run("stake delegate --from dave --validator v1 --amount 999")
	sh.refuse("can still undelegate all", "stake undelegate --from dave --validator v1 --amount 998")
	sh.run("stake undelegate --from dave --validator v1 --amount 999")

	// No fee is waived for a part of a holding, so only the sponsor's credit can pay for that.
	sh.run("keys new erin")
	sh.run("pay --ledger provider --from alice --to erin --amount 1000")
	sh.run("stake delegate --from erin --validator v1 --amount 999")
	sh.run("sponsor add --ledger provider --from alice --to erin --amount 1")
	sh.run("stake undelegate --from erin --validator v1 --amount 1")
	sh.refuse("can still undelegate all", "stake undelegate --from erin --validator v1 --amount 1")
	sh.run("sponsor add --ledger provider --from alice --to erin --amount 1")
	sh.run("stake undelegate --from erin --validator v1 --amount 998")
}
