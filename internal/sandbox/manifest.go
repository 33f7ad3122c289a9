package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"harbor/app"
	"harbor/chain"
	"harbor/internal/sandbox/abi"
	"harbor/internal/sandbox/vm"
)

// maxHandlers bounds an application's operations, and its queries.
const maxHandlers, maxManifestBytes = 256, 1 << 20

func readManifest(program *vm.Program) (manifest abi.Manifest, _ error) {
	text, err := (&part{&runner{program: program}, abi.Describe, 0, "description", app.QueryWork}).json(nil, nil)
	if err != nil {
		return manifest, err
	}
	if len(text) > maxManifestBytes {
		return manifest, fmt.Errorf("it is over %d bytes", maxManifestBytes)
	}
	if err := json.Unmarshal(text, &manifest); err != nil {
		return manifest, err
	}
	if len(manifest.Operations) > maxHandlers || len(manifest.Queries) > maxHandlers {
		return manifest, fmt.Errorf("it has over %d operations or queries", maxHandlers)
	}
	if slices.ContainsFunc(manifest.Hooks, func(hook abi.Entry) bool { return hook < abi.EveryBlock || hook > abi.Init }) {
		return manifest, errors.New("it has a hook that this release of Harbor lacks")
	}
	var problems []error
	for _, operation := range manifest.Operations {
		problems = append(problems, chain.CheckName(operation.Name))
	}
	for _, query := range manifest.Queries {
		problems = append(problems, chain.CheckName(query.Name))
	}
	return manifest, errors.Join(problems...)
}
