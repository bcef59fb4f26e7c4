package oracle

import "fmt"

// contract selects the calls that make earlier calls durable. See docs/contracts.md.
type contract string

const (
	// commitContract promises only what fsync and fsync_dir cover.
	commitContract contract = "commit"
	// closeContract also makes a file's data and name durable when close returns.
	closeContract contract = "close"
	// strictContract makes every call durable when it returns.
	strictContract contract = "strict"
	// causalContract also makes a call durable when a later call survives the crash.
	causalContract contract = "causal"
)

// ListContracts returns the names of the contracts, the default first.
func ListContracts() []string {
	return []string{string(commitContract), string(closeContract), string(strictContract), string(causalContract)}
}

// parseContract maps the empty name to commitContract.
func parseContract(name string) (contract, error) {
	switch selected := contract(name); selected {
	case "":
		return commitContract, nil
	case commitContract, closeContract, strictContract, causalContract:
		return selected, nil
	}
	return "", fmt.Errorf("unknown contract %q: expected commit, close, strict or causal", name)
}
