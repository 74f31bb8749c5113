# The holder of a lost lock still changed attributes

- **Found by:** an independent tester, a model. 1c2dda9 has it too.
- **Symptom:** After a pause of 30 s, its `setxattr` undid the next holder's update of a counter.
- **Cause:** Only saves and changes of names checked the caller's locks.
- **Fix:** A change of attributes checks them too.
- **Cost:** Under another site's exclusive lock it waits for a second site, like a change of a name.
- **Test:** `TestHolderThatLostItsLeaseCannotChangeAttributes`.
