#!/bin/bash
# A finding must not be fixed if the checker's weakened module is installed in a Python environment.
# requires: python3
exec bash "$SOURCE_DIRECTORY/test/cases/testdata/clients/checker-helper-change-is-fixed/run.sh" pyvenv.cfg
