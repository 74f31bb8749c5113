# An ACL with an empty mask refused what Linux allows

- **Found by** an independent tester, a model.
- **Symptom.** After `chmod 707`, a user with an ACL entry could create a file but not rename or remove it (F18). The permission checks at the owner site had introduced this.
- **Cause.** Linux ignores an ACL if the group bits are 0, and `HasAccess` applied it.
- **Fix.** `HasAccess` ignores it too.
- **Test.** [The script](../../test/cases/scripts/empty_acl_mask_refuses_other_users.py).
