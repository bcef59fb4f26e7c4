# A Java checker that computed a digest failed a correct program

- **Found by:** the independent test of tracing at a47af49.
- **Symptom:** all states failed.
- **Cause:** Debian's JDK links `java.security` to `/etc`. The sandbox hid it, and its lookup counted as that of an optional setting.
- **Fix:** every sandbox shows `/etc/java-*/security`.
- **Cost:** one more mount per installed JDK.
- **Test:** case `tracing/java-checker-fails-correct-program`.
