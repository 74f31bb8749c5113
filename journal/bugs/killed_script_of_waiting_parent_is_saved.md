# Open: a killed script's output is saved if its parent opened it

- **Found by** an independent tester, a model.
- **Symptom.** `timeout 2 script > f` replaced f with the output of the script's first command (F6). The tester saw the same under dash's
  redirection, with a nested `shotfs exec`, and with two of those that share an output.
- **Cause.** The killed process neither opened nor wrote the file, and the last descriptor is closed normally.
- **Fix.** None has been tried. Counting every such kill would discard the output of a shell that ends a helper.
- **Test.** The script, expected to fail.
