# A latent finding named the lines of another script

- **Found by:** the independent tests of clients and of the code at 76ef93c (`latent-finding-names-another-script`,
  `equal-inputs-share-the-file-name-of-a-latent-finding`).
- **Cause:** `check` runs one job for equal inputs while it passes, and renamed only the coverage and assertions of the shared report.
- **Fix:** a latent finding ends the sharing, as any other finding does.
- **Test:** the two cases.
