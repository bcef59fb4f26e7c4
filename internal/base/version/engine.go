package version

// Engine is the version of the exploration and the persistence models that a target links. Raise it with
// each change that can alter a verdict. It does not come from version control, so that a target's hash
// changes only with its code.
const Engine = "3"
