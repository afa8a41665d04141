# The dashboard said false things

**Found by** a model that used the page of 0.5.0 in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| 99999999999999.99 showed as …98, and 19.90 as 19.9. | Only large integers kept their source text. | Every number in a tuple keeps the API's digits. |
| A tab that the token may not read showed the previous space's tuples. | The cards were replaced only by a successful answer. | They are emptied when the space changes. |
| A missing or dropped space gave another one. | The page fell back to the first space. | It stays with its space, and says that there is none of that name. |
| The line under the partitions named a dead leader. | It was copied when the pointer arrived. | Each refresh writes it. |
| A changed row, or a changed reason, stayed as it was. | A list was read again only when its type's count changed. | A list that fits on one page is read again at each refresh, explanations too. |
| With a token in the address, "the node does not answer". | `fetch` refuses a relative URL that inherits a password. | URLs are resolved against the origin. |
| One blocked task was a hot key at 100% for ever. | Attempts were sampled, and samples never aged. | Only tasks that fire are sampled, and a minute without any clears the samples. Ageing each sample would have hidden the key of slow tasks, since only every 31st is sampled. |
| "No partition has work waiting" stood above waiting triggers. | It meant only tasks that can fire. | It says so, and counts the waiting triggers. |
| An output was drawn among the inputs. | A program does not declare its outputs, and every type not yet emitted went to the left. | Such types have a row of their own. |
| A field named `page_size` could not be filtered. | It was taken for the option. | Filters use the API's `field.` prefix. |
| A retry that failed again gave no sign, and long text could not be seen. | | A line confirms each retry. Cut text and stacks open on a click, and stay open while their row is unchanged. |
| Parked tasks' names broke in the middle. | The cells could break anywhere. | They break after commas and dots. |

**Cost.** An open dashboard with a short list takes up to one snapshot a second, in spaces of up to 64 partitions. It rests nine times as long as a read took.

**Tests.** `DashboardTest` and `SecuredDashboardTest`, in Chromium, and `SpaceFiguresTest.aKeyIsNoLongerHotAfterAMinuteWithoutTasks`.
