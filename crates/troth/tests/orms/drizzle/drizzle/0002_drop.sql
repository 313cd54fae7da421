ALTER TABLE "drafts" DISABLE ROW LEVEL SECURITY;--> statement-breakpoint
DROP TABLE "drafts" CASCADE;--> statement-breakpoint
DROP INDEX "funds_by_code";--> statement-breakpoint
ALTER TABLE "grants" DROP COLUMN "code";
