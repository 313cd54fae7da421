ALTER TYPE "public"."status" ADD VALUE 'open';--> statement-breakpoint
ALTER TABLE "funds" RENAME TO "grants";--> statement-breakpoint
ALTER TABLE "grants" RENAME COLUMN "name" TO "title";--> statement-breakpoint
ALTER TABLE "grants" DROP CONSTRAINT "funds_name_unique";--> statement-breakpoint
ALTER TABLE "grants" ALTER COLUMN "title" SET DATA TYPE varchar(200);--> statement-breakpoint
ALTER TABLE "grants" ADD COLUMN "is_public" boolean DEFAULT true NOT NULL;--> statement-breakpoint
ALTER TABLE "payments" ADD CONSTRAINT "payments_grant_id_grants_id_fk" FOREIGN KEY ("grant_id") REFERENCES "public"."grants"("id") ON DELETE cascade ON UPDATE no action;--> statement-breakpoint
CREATE INDEX "payments_by_grant" ON "payments" USING btree ("grant_id","paid_at" DESC NULLS LAST);--> statement-breakpoint
ALTER TABLE "grants" ADD CONSTRAINT "grants_title_unique" UNIQUE("title");
