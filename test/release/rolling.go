package release

// RollingEngines maps each release from which a cluster upgrades while it works to its version.Engine.
var RollingEngines = map[string]string{RollingCommit: RollingEngine, "387dcfa2": "9"}
