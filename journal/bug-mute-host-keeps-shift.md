# A host that hears its peers but is not heard keeps its shift for over 10 s

**Found by.** An independent tester (a model), whose report this is.

**Kind:** availability; minor, and near cause 2 of the known ones. **Promises:** The manual (5 s), the manual (about a second).

**Trigger:** the first host's packets to peers are lost, but for bare acknowledgements. It still reaches its signer.
**Got:** the standby first signed after 11 s and 13 s (2 of 2). Nobody was punished. `--control` (cut both ways) takes 2 s.

**Cause (read):** `Watcher.SeekCompany` counts any message heard as company, not only an answer. **Fix:** the planned *reach* must count only answers to this host's own questions.

**Open.** `bugs/run mute-host-keeps-shift` shows it, and is expected to fail. No fix has been tried.
