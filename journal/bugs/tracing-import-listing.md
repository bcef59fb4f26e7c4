# The start of a Python script counted as a wait for the files in its directory

- **Found by:** the independent test of the clients at bccd09f.
- **Symptom:** `(write; touch writer.done) & sleep 1; python3 commit.py` passed, although the script does not wait for the flag.
- **Cause:** the first `import` lists the script's directory, and a listing follows every earlier change to its names.
- **Fix:** the traced interpreter's `sitecustomize` marks those listings, and they order nothing. The lookup of a module that is found still does.
- **Limit:** an interpreter that ignores `PYTHONPATH`, the directories of that variable, and any other listing whose names a program ignores.
- **Test:** `TestImportOfPythonOrdersOnlyThroughItsModule`.
