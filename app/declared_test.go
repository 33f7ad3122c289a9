package app_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbor/app"
	"harbor/app/testdata/game"
	"harbor/app/testdata/lodger"
	"harbor/app/testdata/rebuilt"
	"harbor/app/testdata/vaults"
	"harbor/apps/items"
	"harbor/internal/crosschain/provider"
)

func TestTwoCollectionsWithOneNameAreRefusedAcrossPackages(t *testing.T) {
	err := game.Application.Check()
	require.ErrorContains(t, err, `two collections named "q"`)
	require.ErrorContains(t, err, "store/store.go:7")
	require.ErrorContains(t, err, "game/game.go:11")
}

func TestApplicationsInOneProgramMayUseTheSameNames(t *testing.T) {
	require.NoError(t, items.Application.Check())
	require.NoError(t, provider.Application.Check())
}

func TestAFunctionMayBuildItsApplicationTwice(t *testing.T) {
	build := func() *app.Application {
		first, second := app.NewCell[bool]("first"), app.NewMap[uint8, bool]("second")
		both := app.NewQuery("both", func(v *app.View, key uint8) (bool, error) { return first.Get(v) && second.Has(v, key), nil })
		return &app.Application{Name: "built", Version: 1, Queries: []app.AnyQuery{both}}
	}
	for range 2 {
		require.NoError(t, build().Check())
	}
}

func TestAMapAndACellCannotShareAName(t *testing.T) {
	cell, entries := app.NewCell[bool]("same"), app.NewMap[uint8, bool]("same")
	both := app.NewQuery("both", func(v *app.View, key uint8) (bool, error) { return cell.Get(v) && entries.Has(v, key), nil })
	require.ErrorContains(t, (&app.Application{Name: "same", Version: 1, Queries: []app.AnyQuery{both}}).Check(), `two collections named "same"`)
}

func TestOneFunctionMayDeclareANameAgainOnlyToBuildItsApplicationAgain(t *testing.T) {
	require.ErrorContains(t, vaults.Application.Check(), `two collections named "saved"`)
	require.ErrorContains(t, vaults.Application.Check(), "vaults/vaults.go:8")
	require.NoError(t, rebuilt.First.Check())
	require.NoError(t, rebuilt.Second.Check())
}

func TestACollectionFromBeneathAnotherApplicationCountsToo(t *testing.T) {
	require.ErrorContains(t, lodger.Application.CheckAlone(), `two collections named "q"`)
	require.ErrorContains(t, lodger.Application.CheckAlone(), `two collections named "shelf"`)
	require.NotContains(t, lodger.Application.CheckAlone().Error(), `"count"`, "its function builds an application each time")
	require.NoError(t, items.Application.CheckAlone(), "a built-in application uses nothing of a builder's")
}
