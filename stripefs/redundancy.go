package stripefs

// ToleratesLostStorageServer declares that all data stays readable without any one storage server. crashcut then evaluates
// each crash state without each of them too. stripefs keeps one copy; a variant with mirrors sets it.
const ToleratesLostStorageServer = false
