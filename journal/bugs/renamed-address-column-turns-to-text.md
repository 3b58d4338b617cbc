# Kept addresses compare as text once a replacement lacks their column

**Found by** an independent tester (a model).

After a replacement, `target BETWEEN '10.0.0.5' AND '10.0.0.200'` found none of the past rows.

**Cause.** `Relations.addressesOf` began with the newest version's columns, and only took away from those. Files hold addresses as text.

**Fix.** It goes by every version's kinds, inherited ones too. A column that has had two of those kinds is still text.

**Test.** `KeepingTest.addressesStayAddressesWhenAReplacementLacksTheirColumn`.
